#!/usr/bin/env bash
# Usage: run_scenario.sh WOVENLINE SCENARIO OUTPUT_DIRECTORY
set -euo pipefail
rm -f "$3/report.json"
check_late_run=$(dirname "$0")/../support/check_late_run.sh
"$1" run "$2" --out "$3" && exit 0
"$check_late_run" $? "$3/report.json"
# The SKIP_RETURN_CODE of these tests.
exit 77
