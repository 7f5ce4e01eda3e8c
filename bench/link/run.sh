#!/bin/bash
# Measures the CPU time and memory of the link layer alone, in about 20 s. See docs/link.md.
set -euo pipefail
"$1/bench/link/link_cost" | tee "$1/bench/link_cost.json"
