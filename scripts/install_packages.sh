#!/usr/bin/env bash
# Usage: install_packages.sh [SECTION...]
# Installs the missing packages of [build] and of the given sections of packages.txt. NAME:ARCHITECTURE is skipped on
# other architectures. It does nothing, and needs no privileges, if none is missing.
set -euo pipefail

package_file=$(dirname "$0")/packages.txt
if ! command -v dpkg-query >/dev/null; then
  echo "This system has no dpkg. If the build fails, install the equivalents of the packages in $package_file." >&2
  exit 0
fi

architecture=$(dpkg --print-architecture)
missing_packages=()
while read -r line; do
  case $line in
    '' | '#'*) ;;
    '['*) section=${line//[][]/} ;;
    *)
      [[ " build $* " == *" $section "* ]] || continue
      [[ $line != *:* || $line == *":$architecture" ]] || continue
      status=$(dpkg-query --show --showformat='${db:Status-Status}' "$line" 2>/dev/null || true)
      [[ $status == installed* ]] || missing_packages+=("$line")
      ;;
  esac
done <"$package_file"
((${#missing_packages[@]} > 0)) || exit 0

echo "Installing: ${missing_packages[*]}"
apt_command=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
if ((EUID != 0)); then
  if ! command -v sudo >/dev/null; then
    echo "sudo is not installed. As root, run: apt-get install ${missing_packages[*]}" >&2
    exit 1
  fi
  apt_command=(sudo "${apt_command[@]}")
fi
"${apt_command[@]}" update || echo "apt-get update failed; trying the package lists that are present." >&2
"${apt_command[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
