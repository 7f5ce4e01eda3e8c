# K121: Call records omitted sessions, or vanished

Found by a model-run test of the operator's tools. A record lacked the session of a participant that rejoined, or took
its quality from the first fraction of a second. A rolling restart of the control nodes erased earlier sessions. After
`sed -i` on the file, no later record was kept.

## Cause

The first closed session was taken for the last. Sessions were ordered by times that are only good to a report interval.
Sessions of live calls were only in memory. The node kept writing to the replaced file.

## Fix

A record waits until the call's relays have reported 2 s after the deletion, or for 15 s. Its quality is the total of
K120-quality-of-one-session.md, and an instance's sessions are ordered by their counts. A node appends the sessions of
live calls to a file five times a second, and replaces that file when it has doubled, from pages of 1,000 calls, so that
the admission lock is never held for the whole table. `omitted_sessions` counts those that the failover counts show to be missing. The file is
opened for each write. If a session arrives within 10 minutes after an incomplete record, the record is written again.

## Test

`CallQualityTest` in tests/control and `CallRecordTest` in tests/control_process. The original cases are
`operator/call_record_omits_session_after_rejoin.py`, `call_record_takes_quality_from_earlier_session.py`,
`control_restart_erases_earlier_sessions.py` and `replaced_record_file_loses_later_records.py`.

## Cost and limits

A record comes 2 to 3 s after the deletion at the earliest, instead of 1 s. A node that crashes loses the sessions
that arrived in its last 0.2 s; the other nodes keep them. Writing before the reply to the relay would let a slow disk
delay load reports. `live-sessions` takes up to twice the size of its live entries, or 1 MiB.

A call can have several lines in the file, of which the last is complete. Incomplete records wait in memory only while
the table is at most half full.

## Test of the fix

A model-run test found that a restart dropped the counts of sessions beyond the last 8. The saved file now has the
counts of each instance too.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- A rolling restart of the control nodes keeps a participant's last 8 sessions, but drops earlier ones from the quality
  and from omitted_sessions.
- A rolling restart now keeps the counts of omitted sessions. The second record for a late session was read only.
- Blocked a relay's reports for 26 s at a call's end, and reused the call's ID. The nodes that kept running completed
  the record without a duplicate in lookups; a restarted node did not. A stale report that TCP delivers late dates the
  session after the call's end; the release misdates it too.
- Sessions and counts were exact through 7 crashes, 13 damaged files and a full disk.
