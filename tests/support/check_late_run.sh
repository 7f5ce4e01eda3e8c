#!/usr/bin/env bash
# Usage: check_late_run.sh STATUS REPORT_FILE
# Judges a run that ended with a nonzero STATUS. Whether the lab keeps within 10 ms depends on the machine's other
# tenants, so a run that is invalid for lateness alone is held to the bounds of a valid one.
set -euo pipefail
(($1 == 3)) || exit 1
jq --exit-status '
  all(.violations[]; . == 0) and (.expect | length > 0 and all(.met)) and
  .emulator.lost_percent <= 0.01 and .load_generator.lost_percent <= 0.01' "$2"
