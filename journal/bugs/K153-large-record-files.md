# K153: Large record files broke the lookup and the handover

Found by a model-run test of the operator's tools. With 30 GiB of records, `wovenline call` failed, and SIGTERM of the
leader during a search stopped admission for 8 s.

## Cause

The command gave each node 5 s. A stopping node closed its API and then waited for the search, while it still led.

## Fix

The command asks all nodes at once and waits for each while it answers health checks. A node gives a search an hour,
instead of the 30 s of other requests, and so does the dashboard. A stop cancels the search.

## Test

`CallRecordTest.StopCancelsASearch`, `LookupOutlastsTheTimeoutOfOtherRequestsAndIgnoresAPausedNode`
and `LookupWaitsForASlowSearch` in tests/control_process. The original cases are
`operations/large_record_files_fail_lookup.py` and `record_search_delays_handover.py`. The dashboard has
`DashboardTest.a_lookup_waits_for_a_slow_search_of_the_records`, which was seen to fail in Chromium with the scripts
of ec7ab6e.

## Cost and limits

A search still reads every file: an index was rejected, because operators may edit and move the files. A node that drops
packets delays the command by 20 s instead of 5.

## Test of the fix

A model-run test found that one node's hung disk then delayed the command for the whole hour
(`control_fixes2/hung_record_file_blocks_lookup.py`). A node now answers its pending searches with 503 once it has read
nothing for 20 s (`CallRecordTest.SearchThatReadsNothingTimesOut`).

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only.
- Read only.
- One hung disk blocked the lookup for good, which is repaired.
