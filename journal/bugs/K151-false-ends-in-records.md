# K151: Call records had false ends

Found by a model-run test of the operator's tools. A caller that went offline 8 s before DELETE was recorded as attached
until then. A leader without a quorum recorded a call whose DELETE got 503. A follower whose etcd was paused dated
deletions 20 s late.

## Cause

A revocation closed every session at its own time. The leader recorded a deletion when it applied it, before the commit.
A follower dated it when it applied it.

## Fix

A session that has been silent for 2 s ends as lost, and a replaced one also ends at its last heartbeat. The leader
records a deletion when its batch is confirmed. A follower whose log stood still dates it by the last session and marks
the time as estimated, and a lookup prefers another node's time. An exact time in the batch was rejected because it
changes the stored format.

## Test

`LoadReportTest.DeletionDoesNotExtendTheSessionOfASilentCaller` in tests/mesh and `CallQualityTest` in tests/control.
The original cases are `operations/record_extends_lost_session_until_deletion.py`,
`record_is_written_for_uncommitted_deletion.py` and `lagging_follower_misdates_records.py`.

## Cost and limits

Records can have the new field `is_end_time_estimated`.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- A plain deletion had the same end time on all nodes, and none marked it as estimated. The cases with faults were read
  only.
