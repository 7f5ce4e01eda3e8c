#!/bin/bash
# Compares the softphone's calls with direct calls by Chromium, in about 10 minutes. See docs/softphone.md.
set -euo pipefail
exec python3 -B "$(dirname "$0")/compare_calls.py" "$@"
