#!/bin/bash
# Compares Wovenline with UDP, SRT and RIST on the four-hop scenarios, in about 8 minutes. See docs/link.md.
set -euo pipefail
exec python3 "$(dirname "$0")/compare_peers.py" "$@"
