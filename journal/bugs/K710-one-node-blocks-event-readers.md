# K710: one dead or stalled node stopped the event readers of the others

Found by model-run tests of public bug reports and of the control nodes. After one host lost its power, 16 readers got no page for a minute. A node with a hung disk kept a cursor at 503 for good.

**Cause.** Each request waited 3 s for the dead node, on one of two workers. "Stalled" had no time limit.

**Fix.** The samples of the peers' positions also show which peers answer, and requests skip the others. The readers' longest wait is now 4 s.
A log that has been stalled for 20 s counts as lost, so the cursor continues elsewhere, with `has_gap` if it must. An exception in a worker gives 503, and no longer ends the process.

**Cost.** A reader gets a gap after 20 s, where the stalled node might have filled it later. The old cursor can still be tried.

**Tests.** `EventStreamTest.NodeThatDoesNotAnswerOccupiesNoWorker`, `EventLogTest.NodeThatStaysStalledBlocksNoReader`.
