#!/usr/bin/env bash
# Usage: cross_build_sdk.sh aarch64|armv7|windows|macos BUILD_DIRECTORY [APP_DIRECTORY...]
# Cross-compiles the SDK, and installs it with its dependencies and the softphone's into BUILD_DIRECTORY/root/usr. The
# system's package database stays as it is. Then it builds a copy of each CMake project APP_DIRECTORY against that
# installation, into BUILD_DIRECTORY/bin.
set -euo pipefail

source_directory=$(realpath "$(dirname "$0")/..")
if (($# < 2)) || [[ ! $1 =~ ^(aarch64|armv7|windows|macos)$ ]]; then
  sed -n 's/^# Usage/Usage/p' "$0" >&2
  exit 2
fi
platform=$1
mkdir -p "$2"
build_directory=$(realpath "$2")
shift 2
root=$build_directory/root
download_directory=$build_directory/downloads
export WOVENLINE_DEPENDENCY_ROOT=$root

run_private_apt() {
  mkdir -p "$download_directory"/{lists,archives}/partial
  touch "$download_directory/status"
  (cd "$download_directory" && apt-get -qq -o Acquire::Retries=3 -o "APT::Sandbox::User=$(id -un)" \
    -o "Dir::State=$download_directory" -o "Dir::State::status=$download_directory/status" \
    -o "Dir::Cache=$download_directory" -o "Dir::Etc::SourceList=$download_directory/sources.list" \
    -o Dir::Etc::SourceParts=- -o "APT::Architecture=$architecture" -o "APT::Architectures=$architecture" "$@")
}

# Usage: unpack_debian_packages ARCHITECTURE [PACKAGE...]
unpack_debian_packages() {
  architecture=$1
  shift
  local system_sources=(-o Dir::Etc::SourceList=sources.list -o Dir::Etc::SourceParts=sources.list.d)
  # Only Debian's own sources are kept, so a failure of another one does not matter.
  run_private_apt "${system_sources[@]}" update || true
  # shellcheck disable=SC2016  # apt-get expands the fields.
  run_private_apt "${system_sources[@]}" indextargets --format '$(REPO_URI) $(RELEASE) $(COMPONENT)' \
    'Origin: Debian' 'Identifier: Packages' | sort -u | sed 's/.*/deb &\ndeb-src &/' >"$download_directory/sources.list"
  run_private_apt update --error-on=any
  run_private_apt install --download-only --no-install-recommends libprotozero-dev libcli11-dev "$@"
  # The cross compiler brings its own runtime libraries.
  rm -f "$download_directory"/archives/{libc6,libgcc-s1,libstdc++6}_*.deb
  for package in "$download_directory"/archives/*.deb; do dpkg-deb --extract "$package" "$root"; done
}

# Usage: install_conda_package PREFIX ARGUMENT...
install_conda_package() {
  micromamba create --quiet --yes --override-channels --channel conda-forge --root-prefix "$download_directory/conda" \
    --prefix "$@"
}

# Usage: build_project SOURCE_DIRECTORY NAME [CMAKE_OPTION...]
build_project() {
  cmake -S "$1" -B "$build_directory/$2" -G Ninja --log-level=WARNING -DCMAKE_BUILD_TYPE=MinSizeRel \
    --toolchain "$source_directory/cmake/toolchains/$platform.cmake" --install-prefix /usr "${@:3}"
  cmake --build "$build_directory/$2"
}

install_project() {
  build_project "$@"
  DESTDIR=$root cmake --install "$build_directory/$2" --strip
}

# Neither Debian nor conda-forge has these for MinGW.
build_windows_codecs() {
  run_private_apt source opus libsndfile libvpx
  # Opus's own CFLAGS would need MinGW's libssp.
  (cd "$download_directory"/opus-*/ && ./configure --quiet --host=x86_64-w64-mingw32 --prefix=/usr --disable-shared \
    --disable-{doc,extra-programs,intrinsics} && make --silent --jobs "$(nproc)" install CFLAGS=-O2 "DESTDIR=$root")
  (cd "$download_directory"/libvpx-*/ && CROSS=x86_64-w64-mingw32- ./configure --target=generic-gnu --prefix=/usr \
    --disable-{vp9,examples,tools,docs,unit-tests} && make --silent --jobs "$(nproc)" install "DESTDIR=$root")
  install_project "$download_directory"/libsndfile-*/ sndfile -DBUILD_{PROGRAMS,EXAMPLES,TESTING}=OFF
}

install_dependencies() {
  local codec_packages=(libopus-dev libsndfile1-dev libvpx-dev)
  case $platform in
    aarch64) unpack_debian_packages arm64 libssl-dev "${codec_packages[@]}" ;;
    armv7) unpack_debian_packages armhf libssl-dev "${codec_packages[@]}" ;;
    windows)
      unpack_debian_packages amd64
      install_conda_package "$download_directory/openssl" --platform win-64 --no-deps openssl=3
      cp -r "$download_directory"/openssl/Library/{bin,include,lib} "$root/usr"
      build_windows_codecs
      ;;
    macos)
      unpack_debian_packages amd64
      install_conda_package "$download_directory/openssl" --platform osx-arm64 --no-deps openssl=3
      cp -r "$download_directory"/openssl/{include,lib} "$root/usr"
      install_conda_package "$root/zig" zig=0.15
      for tool in cc c++ ar ranlib; do
        printf '#!/bin/sh\nexec "%s" %s "$@"\n' "$root/zig/bin/zig" "$tool" | install /dev/stdin "$root/zig/$tool"
      done
      ;;
  esac
}

if [[ ! -e $root/complete ]]; then
  rm -rf "$root" "$download_directory"
  install_dependencies
  touch "$root/complete"
fi
install_project "$source_directory" sdk -DWOVENLINE_SDK_ONLY=ON
for app_directory in "$@"; do
  name=$(basename "$app_directory")
  mkdir -p "$build_directory/apps"
  cp --archive "$app_directory" "$build_directory/apps"
  build_project "$build_directory/apps/$name" "$name" "-DCMAKE_RUNTIME_OUTPUT_DIRECTORY=$build_directory/bin"
done
