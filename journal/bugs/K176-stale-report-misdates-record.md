# K176: A stale load report dates a record's start late

## Found by

A model-run test of the last fixes.

## How it showed

A load report timed out, and TCP delivered it later. The call's record then started 13 to 26 s late, after its end.
ec7ab6e has it too.

## Cause

A report's ages were applied to the time of its arrival, and the relay's correct repeat was dropped as a duplicate.

## Fix

A report carries its send time on the relay's monotonic clock. The node compares the intervals between sending and between
arrivals, and subtracts the excess delay. Two reports with the same delay set a new baseline, so a suspended host or a
drifting clock misdates nothing afterwards.

Resetting the connection on a timeout was rejected without a trial: a proxy, a forwarding node or a paused node delays
a report too. Taking the earliest time among the copies fails if the record is written before the repeat arrives.

## Test

`CallQualityTest.ReportThatArrivesLateDoesNotMoveItsSessions`. The original case is
`last_fixes/late_session_is_dated_after_call_end.py`.

## Cost and limits

9 bytes at the end of a report. The first report that a node gets from a relay process counts as timely.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The original script passes on real processes.
