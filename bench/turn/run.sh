#!/usr/bin/env bash
# Usage: run.sh BUILD_DIRECTORY [compare.py's options]
# Writes BUILD_DIRECTORY/bench/turn.json. See docs/turn.md.
set -euo pipefail
exec python3 -B "$(dirname "$0")/compare.py" "$@"
