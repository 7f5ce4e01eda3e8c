#!/usr/bin/env bash
# Usage: run.sh BUILD_DIRECTORY [rated_load.py's options]
# Writes BUILD_DIRECTORY/bench/rated_load.json. See docs/performance.md.
set -euo pipefail
exec python3 -B "$(dirname "$0")/rated_load.py" "$@"
