# K1161: a reverted deletion made the call's later record incomplete

**Found by** a model's reading. If a leader stepped down before it had stored a `DELETE`, its record of the repeated deletion had `is_complete = false`, although it had every session.

**Cause.** The undo log had only the stored record, so the call came back with an unknown admission time.

**Fix.** The undo log keeps that time. A call that the node has loaded from the log has no time of its own, and still gets none: the bound that those calls share can have risen in its absence.
Keeping the time is safe only with [K1162](K1162-unconfirmed-deletion-drops-events.md), which could discard the sessions meanwhile.

**Test.** `CallHistoryTest.RevertedDeletionLeavesTheRecordComplete`, which failed without the fix. It was not shown on real processes.

**Cost.** 16 bytes for each unconfirmed change.
