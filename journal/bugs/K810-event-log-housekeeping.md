# K810: the event log kept empty files, filled a small disk for good, and forgot no replaced node

Found by reading, in model-run tests of the control nodes and of public bug reports. None was shown on real processes.

| Fault | Cause | Fix |
|---|---|---|
| Each failed write left an empty segment, five a second | They counted as 0 bytes against the limit | A new segment deletes the empty ones |
| On a disk smaller than `max_events_mib`, events and records stopped for good | Only a write deleted old segments, and none followed | The log deletes its oldest segments if that restores the free space |
| After eight replaced nodes, cursors lacked the new ones | The list of peers was full | A new peer displaces the one known longest; a running one returns with its next sample |

**Cost.** Another program that fills the disk can shorten the log. Readers then continue on another node, or get `has_gap`.

**Tests.** `EventLogTest.EmptySegmentsOfFailedWritesAreDeleted`, `.OldSegmentsAreDeletedOnlyIfThatFreesEnoughSpace`, `.CursorNamesANodeThatHasReplacedManyOthers`.
