#!/usr/bin/env bash
# Usage: build_sdk_aarch64.sh BUILD_DIRECTORY
# Cross-compiles and links libwovenline. Debian's arm64 libraries are unpacked into BUILD_DIRECTORY/sysroot, so the
# system's package database stays as it is.
set -euo pipefail

source_directory=$(realpath "$(dirname "$0")/..")
mkdir -p "$1"
build_directory=$(realpath "$1")
sysroot=$build_directory/sysroot

if [[ ! -d $sysroot ]]; then
  apt_directory=$build_directory/apt
  mkdir -p "$apt_directory"/{lists/partial,cache}
  touch "$apt_directory/status"
  apt_options=(-qq -o APT::Architecture=arm64 -o APT::Architectures::=arm64 -o "APT::Sandbox::User=$(id -un)"
    -o "Dir::State::Lists=$apt_directory/lists" -o "Dir::State::status=$apt_directory/status"
    -o "Dir::Cache=$apt_directory/cache")
  apt-get "${apt_options[@]}" update
  (cd "$apt_directory" && apt-get "${apt_options[@]}" download libssl-dev libssl3 libisal-dev libisal2)
  for package in "$apt_directory"/*.deb; do dpkg-deb --extract "$package" "$sysroot.partial"; done
  mv "$sysroot.partial" "$sysroot"
fi

cmake -S "$source_directory" -B "$build_directory" -G Ninja --log-level=WARNING -DWOVENLINE_SDK_ONLY=ON \
  -DCMAKE_SYSTEM_NAME=Linux -DCMAKE_SYSTEM_PROCESSOR=aarch64 \
  -DCMAKE_C_COMPILER=aarch64-linux-gnu-gcc -DCMAKE_CXX_COMPILER=aarch64-linux-gnu-g++ \
  -DCMAKE_FIND_ROOT_PATH="$sysroot" -DCMAKE_FIND_ROOT_PATH_MODE_LIBRARY=ONLY -DCMAKE_FIND_ROOT_PATH_MODE_INCLUDE=ONLY \
  -DCMAKE_CXX_FLAGS="-isystem $sysroot/usr/include -isystem $sysroot/usr/include/aarch64-linux-gnu" \
  -DCMAKE_SHARED_LINKER_FLAGS="-L$sysroot/usr/lib/aarch64-linux-gnu -Wl,--no-undefined"
cmake --build "$build_directory"
aarch64-linux-gnu-readelf --file-header "$(find "$build_directory" -name libwovenline.so)" | grep AArch64
