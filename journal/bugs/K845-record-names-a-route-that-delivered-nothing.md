# K845: a call record named a route that delivered no audio

**Found by** a model-run check of a recorded mesh, on real processes: 17 sessions in 1,051 calls, and one in each of two later runs.

**Cause.** A relay lists a route that is in use at two heartbeats with `reaches_peer`. The SDK set that for any fresh report of a peer that heard it. In the two traced sessions, the peer heard it through another egress, or had just closed the call.

**Fix, in part.** The report of a peer that has closed the call no longer counts.

**What failed.** Requiring the report's receipt for the selected ingress and egress covers a dead egress. But it changed the heartbeats on lossy links, and `CopiesOfAudioDoNotOverloadAPolicer` fell to 89.95%, below its bound of 90%;
that was not traced. And receipts do not name transit relays: 2 of 216 records of one run still had such a route, and two other runs had none.

**Second attempt.** The SDK remembers whether the last report with receipts had the selected pair, so a report without any changes nothing. A trace showed why the flag was wrong: a new peer that has heard nothing is not yet `peer_silent`.
`RecordedRouteTest` failed without that.

**What remains.** A route is listed if the peer hears the caller through detours to the same egress for two heartbeats. A full fix needs the delivering route in every receipt. A route that is used for under a second can be missing.

**Tests.** `HangUpAtStandbyTest.RecordsNoRouteThatWasFirstUsedAfterThePeersClose`, and `RecordedRouteTest`.
