# K980: a call that opened while reports were delayed stayed healthy in the event stream

**Found by** a model-run test of the operator's tools, on real processes. After a cut between the relays and the control nodes, or a restart of all nodes, 4 to 6 of 8 degraded participants had `degraded: false` as their newest event. Release 0.3.0 does not have it: the fix of [K709](K709-healthy-caller-stays-degraded.md) caused it.

**Cause.** A node dated an opening by the number of slices in its report. After failed reports, a relay sends few and old slices, but many status changes. The opening was dated up to 8 s late, and its recovery ended the new session's own degradation. [K1021](K1021-opening-hides-its-own-degradation.md) covered only a status in the same report.

**Fix.** The relay gives each opening an upper bound on its age, from the time of its slice. The event's ID follows from that time too, so nodes that get the opening in different reports agree on it.

**Test.** `TurnCallerMonitorTest.DelayedOpeningDoesNotEndALaterDegradation` fails with the old date. Its first version passed without the fix, because the opening fell into a report of four slices. The tester's two cases now give 0 of 8.

**Cost.** Three or four bytes for each opening.

A model-run test of the core found the same through callers that reopen a call during an outage of their own link: 3 to 14 of 20. With both fixes its case gives 0 of 20, in two runs.

**Its tester** found that an opening was lost if its relay reached a node only over 8 s later, because the ring of slices had overwritten it. A participant that was healthy then stayed `degraded`, without `has_gap`.
The relay now keeps such openings for each node that lacks them, within the limits of status changes, in a list that does not count as activity of the call.
`TurnCallerMonitorTest.OpeningDuringALongOutage*` failed without that, and `ReportLogTest.EachNodeGetsAnOpening*` covers the list. It costs up to 1 MB for each node that is down.
