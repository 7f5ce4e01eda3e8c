# K11: A skipped, failed or full load report was never repeated

Found by model-run tests of admission and of the operator's tools, and a model's design review. With a round trip of 560
ms, no call was released and deleted calls went on. An outage of 3 s or 15% loss dropped records, and so did 5,000
simultaneous hang-ups.

## Cause

Building a report consumed its slice and its session records. A node with an open request was skipped, so it got only
the even slices. A report held 4,096 records.

## Fix

`ReportLog` keeps the last 16 slices and up to 131,072 records for 10 minutes, with a position for each node that
advances on its reply. Another position follows the leader's replies, because a leader that is cut from the relay misses
reports until a follower forwards them. A backlog is sent as soon as the previous reply arrives, and a failure halves
the next report. Records have an ID, so nodes ignore repeats, and their age includes the wait. The end of a drain
reports for up to 2 s.

A node that restarts gets the backlog too. It records no call whose sessions all ended before its start, because it
cannot date that deletion.

## Test

`ReportLogTest` in tests/mesh; `EverySecondReportWithTwoSlicesIsEvidence` and `CallHistoryTest` in tests/control. The
original cases are `admission/slow_load_reports_stop_all_releases.py`,
`admission/report_outage_drops_quality_records.py`, `operator/lossy_control_path_drops_call_records.py` and
`review/simultaneous_hang_ups_lose_quality.py`.

## Cost and limits

Reports have trailing fields, which control nodes of ec7ab6e refuse: upgrade all control nodes before any relay. A relay
seals one report for each node. While a node is down, the log can take an estimated 30 MB, and a drain up to 2 s longer.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Blocked a relay's reports at a call's end. After 5 s the record counted. After 17 s a rejoined participant's last
  session was missing from its quality and from the call record.
