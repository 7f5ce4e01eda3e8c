# K1184: records were incomplete although the node had every session

**Found by** a model-run check of a recorded mesh, on real processes, in 3 of 6 runs. One node had `is_complete = false` for calls that began after its restart or partition, with the same sessions as the other nodes.

| Cause, from a log of the coverage gaps | Fix |
|---|---|
| After a restart, the first report of one or two relays started beyond the node's position, as one that a peer forwards does. The node took the skipped records for lost, although they were made while it was down, so the relay still held them. | A gap names its record numbers, and shrinks or ends when they arrive. |
| Missed records and a later crash of that relay were merged into one gap of missed records, which covered the relay's whole downtime. | Only gaps of one kind are merged, until a relay has 8. |

Waiting 10 s before the first kind of gap opens was rejected on paper: after a real loss, `quality` would be falsely complete for that time.

**Cost.** None measured. The numbers are not saved, so a gap that is open at a further restart stays.

**Test.** `RestartedCoverageTest`. `RecordModelTest` guards against falsely complete records.

**What is no bug.** A node that is killed loses the records of its last 0.2 s, and one that is cut off loses those of a relay that crashes meanwhile. It cannot tell which calls they were of.
The ledger [has no admission times](K706-falsely-complete-records.md), so that includes the calls that were admitted until its ledger is current again. Another node then has the complete record.
