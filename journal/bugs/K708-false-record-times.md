# K708: a stalled disk or a paused relay falsified a record's times

Found by model-run tests of the control nodes and of a recorded mesh. A write that took 20 s made `end_time` up to 20 s early, and a relay's pause of 8 s made `start_time` 8 s late.

**Cause.** A deletion was dated by the thread that writes the files. A session's age left out its wait for the next load report.

**Fix.** A deletion has two bounds: the last time at which the ledger was known to lack it, and the next time that the service sees. If they are over 2 s apart,
`end_time` is marked as estimated, on a leader too. That replaces the guess from the log's growth, which missed a follower that lags steadily.
`StatusBoard` keeps the time of each record and status change. It costs 8 bytes for each.

**Tests.** `CallHistoryTest.DeletionIsNotDatedByTheLastTake`, `ReportLogTest.AgesIncludeThePauseBeforeTheNextReport`, and the check of each record's time in `RecordModelTest`.
