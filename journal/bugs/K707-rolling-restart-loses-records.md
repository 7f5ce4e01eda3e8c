# K707: events and records were lost although a node ran throughout

Found by model-run tests of the runbook and of public bug reports. The runbook's rolling restart lost 33 of 59 ended calls. A first cursor from a
node that had just restarted missed 58 of 254 when that node died.

**Cause.** A record waited up to 15 s in memory, and a stop discarded it. A node adopted a peer's position only after that wait and 5 s more.
Only the leader filed an unanswered call. A reload of the ledger took no replayed deletion for new. A first cursor had only adopted positions.

**Fix.**

- At an orderly stop, a node writes every waiting record, as incomplete unless it has the evidence. It can then adopt the positions of the nodes that have returned.
- Every node files every call whose deletion it follows.
- A reload takes the deletions after the last applied batch for new. After `recover` that can only repeat events.
- A first cursor has the end of each node that answers.
- A cursor that only an absent node continues gets 503 for 10 s before it gets a gap.
- `live-sessions` has the sequence up to which the records are written. After a start, the later deletions in the log are recorded, so a crash of all nodes loses no waiting record.

That replay cannot continue the old chain: the log keeps only live calls whole, so a busy ledger lacks some deleted ones after a restart.

**Left.** A relay that crashes reports no open session; periodic snapshots of 3 million sessions would exceed all other reports. A node whose writes fail for longer than
256 MiB of records loses the rest; the other nodes have them. Neither was tried.

**Cost.** Followers' files also hold the unanswered calls. A call that ends up to 2 s before a stop has an incomplete copy on that node.

**Tests.** `RecordModelTest.RollingRestartWithoutAWaitLosesNoEvent`, `.CrashOfAllNodesLosesNoRecord`, `CallRecordTest.OrderlyStopWritesTheRecordsThatStillWait`,
`.RecordThatWaitsAtACrashIsWrittenAfterTheRestart`,
`CallHistoryTest.ReloadRecordsTheDeletionsAfterTheLastAppliedBatch`, `EventLogTest.FirstCursorOfARestartedNodeOutlastsIt`.
