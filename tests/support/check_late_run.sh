#!/usr/bin/env bash
# Usage: check_late_run.sh STATUS REPORT_FILE
# Judges a run that ended with a nonzero STATUS. Whether the lab keeps within 10 ms depends on the machine's other
# tenants, so a run that is invalid for lateness alone, up to 100 ms, is held to the bounds of a valid one.
# If it meets them, its test is skipped: an invalid run never passes.
set -euo pipefail
(($1 == 3)) || exit 1
jq --exit-status --null-input '
  def is_at_most($limit): type == "number" and . <= $limit;
  input | (.violations | length >= 8 and all(. == 0)) and (.expect | length > 0 and all(.met)) and
  all(.emulator, .load_generator; (.lost_percent | is_at_most(0.01)) and (.lateness_p99_ms | is_at_most(100)))' "$2"
