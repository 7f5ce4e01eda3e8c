#!/usr/bin/env bash
# Usage: report_page.sh WOVENLINE
# Renders the report of a simulation in headless Chromium, and checks that its script drew every part.
set -euo pipefail

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
"$1" simulate "$(dirname "$0")/../../scenarios/extra/demo.toml" --out "$work_directory"

options=(--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
  --disable-component-update --disable-sync --host-resolver-rules='MAP * ~NOTFOUND'
  "--user-data-dir=$work_directory/profile")
# Chromium refuses to start as root with its sandbox on.
((EUID != 0)) || options+=(--no-sandbox)
chromium "${options[@]}" --dump-dom "file://$work_directory/report.html" >"$work_directory/page.html" 2>/dev/null

for expected_markup in '>PASSED' '>london → virginia</td>' '<path d="M[^"]*" class="used-link"' 'class="fault-bar"' \
  '<path class="series"' '<h3>Load offered' '<td>audio.bad_window_percent</td>'; do
  if ! grep -q "$expected_markup" "$work_directory/page.html"; then
    echo "the rendered page lacks $expected_markup" >&2
    exit 1
  fi
done
