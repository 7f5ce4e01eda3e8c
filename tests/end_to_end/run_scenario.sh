#!/usr/bin/env bash
# Usage: run_scenario.sh WOVENLINE SCENARIO OUTPUT_DIRECTORY
# Requires no violation and every expectation. Whether the lab kept within 10 ms depends on the machine's other tenants,
# so a run that is invalid for lateness alone is reported, and is held to the same bounds.
set -euo pipefail
rm -f "$3/report.json"
status=0
"$1" run "$2" --out "$3" || status=$?
if ((status != 3)); then exit "$status"; fi
jq --exit-status '
  all(.violations[]; . == 0) and (.expect | length > 0 and all(.met)) and
  .emulator.lost_percent <= 0.01 and .load_generator.lost_percent <= 0.01' "$3/report.json"
