# K949: a new control node called a partial `quality` complete

**Found by** a model-run test of the cluster's growth: 12 to 24 of 120 participants in each of three runs, if their calls closed just as the node joined.

**Cause.** The node had a participant's final counts from a standby, but no session. The search for a missed opening ended at the last session, so it searched no time at all.

**Fix.** Without a session, the search covers all time since the admission.

**Test.** `CallHistoryTest.CountsWithoutASessionArePartialOnANodeThatStartedDuringTheCall`, which failed without the fix.

**Cost.** Such counts are partial after any gap in their relays' reports.

The finder's script passes on real processes with the fix (one run).
