# K845: a call record named a route that delivered no audio

**Found by** a model-run check of a recorded mesh, on real processes: 17 sessions in 1,051 calls, and one in each of two later runs.

**Cause.** A relay lists a route that is in use at two heartbeats with `reaches_peer`. The SDK set that for any fresh report of a peer that heard it. In the two traced sessions, the peer heard it through another egress, or had just closed the call.

**Fix, in part.** The report of a peer that has closed the call no longer counts.

**What failed.** Requiring the report's receipt for the selected ingress and egress covers a dead egress. But it changed the heartbeats on lossy links, and `CopiesOfAudioDoNotOverloadAPolicer` fell to 89.95%, below its bound of 90%;
that was not traced. And receipts do not name transit relays: 2 of 216 records of one run still had such a route, and two other runs had none.

**Second attempt.** The SDK remembers whether the last report with receipts had the selected pair, so a report without any changes nothing. A trace showed why the flag was wrong: a new peer that has heard nothing is not yet `peer_silent`.
`RecordedRouteTest` failed without that.

**Detours to the same egress.** A route was still listed if the peer heard the caller only through them. Among 72 simulated faults of a transit relay or its trunks, 4 showed it: the relay had just died, and the ingress was 70 ms from it.

| Option | Result |
|---|---|
| The peer reports each route that has delivered | Not built. It adds bytes to reports and heartbeats on every narrow link, and needs new SDKs on both sides. |
| **Require the answer to a path probe that was sent while the route was in use** | The ingress sends those anyway, and they take no detour. No message changes. |

**Cost.** A route is listed up to a heartbeat later, so one that is used for about a second can be missing. A route around a relay that a caller avoids has no probes, and is listed as before.

**Tests.** `HangUpAtStandbyTest.RecordsNoRouteThatWasFirstUsedAfterThePeersClose`, and `RecordedRouteTest`, whose case of a failed transit relay failed without the last fix.

**What remains.** After a trunk's cut, a route that had delivered for up to 600 ms at the close was missing (the expected failure `RecordedRouteTest.BrieflyUsedRoute*`). Listing a route at its first heartbeat, if a probe since the previous one was answered,
closed that and passed the other tests. But that probe and the heartbeat's receipt can both precede the route's use, so a record could again name a route that delivered nothing. It was not kept.

One real run of that check still had a false route: a session of 0.15 s, after a region's crash within 0.1 s of the peer's close. It was not traced, and has no test.
