# K960: a cut between Chromium and its healthy primary cost 4 to 6 s, and `quality` hid it

**Found by** a model-run test of TURN, in 5 of 5 calls. The standby was reachable throughout. Both records had at most 3 missed packets, where the browsers had lost 200 to 313.

**Cause.** The standby knew only of the primary's health. It accepted the client's checks 4.5 s after its last payload. The primary counted all that it sent as on time.

**Fix.** Silence alone may be a mute, so the primary probes the client (`ReachabilityMonitor`) with a Binding request that an ICE agent must reject. After 350 ms without any payload, or 1 s without a response to a check, it tells the standby.
That probes too, and takes over if it is answered and the primary has not withdrawn its notice. The old instance counts its deliveries since the last contact as estimated losses.

**Rejected on paper.** A takeover on silence alone would move every client that goes on hold, and divert the peer's media for 3 s from one that cannot reach its standby.
The peer's last check as the probe would be a duplicate, and could nominate a pair.

**Tests.** `TurnAccessCutTest`, whose two cuts failed with the probes disabled. The tester's script had gaps of 0.4 to 0.8 s on real processes; the client's records had 21 and 27 missed packets, and the browser 17 and 24.

**Cost.** Up to 20 small packets and their answers in the first 2 s of a pause, about 3 a second with DTX, and 10 a second for 10 s to a client that has vanished.

## Three further cases

Model-run tests of that fix found them. Each test below failed without its fix, and only the first case was run on real processes.

| Case | Fix | Test of `TurnAccessCutTest` | Cost |
|---|---|---|---|
| A cut of only the direction to the client was found at the peer's next check, up to 4 s later. | libwebrtc answers media with RTCP feedback. After 280 ms without any, the relay probes the client, and after ten unanswered probes it tells the standby. | `CutTowardsTheClientIsFound*` | About 3 probes a second for a client whose peer negotiates no transport-wide feedback, and 50 a second for 3 s of an outage of its downlink |
| The peer's `quality` lacked the packets that never reached a relay. It also lacked gaps of 0.4 and 0.6 s at a crash of the sender's relay. | A TURN receiver's relay also counts by the RTP sequence numbers (`RtpLossMeter`). | `PeersRecordHasTheAudio*` | `quality` now includes all audio loss on the sender's link, which the status does not. |
| If the policy drained the standby that had taken over, it offered the client back to the unreachable relay, which lost most of its audio. | A relay that has lost the client, or whose offer was ignored, takes over on request only once a probe is answered. | `DrainedStandbyKeeps*` | 10 probes a second while both faults last |

Probes every 100 ms were rejected on paper for the first case: at 15% loss, four fail in a row every few minutes. `NeitherLossNorAnOutageOfTheClientsOwnDownlinkMovesIt` guards that.
Skipping sequence numbers of the mesh would show the second case to an SDK too, but its failover would take them for an outage of the path.

A model-run test of the first fix with Chromium measured gaps of 0.8 to 1.3 s, where they had been 1.2 to 2.6 s. It found that 8 of 21 records hid them, because the feedback on the standby's deliveries crosses the old pair.
That feedback is now ignored; `FeedbackOnTheStandbysDeliveries*` failed without that.

## An SDK's `quality`

It lacked what its TURN peer had lost before the relay. The relay's reports now say that its counts lack such packets (`PeerReport::has_uncounted_rtp`), and the SDK then runs the same `RtpLossMeter`.
Counts from the sender's relay were rejected on paper: they would miss the packets between two instances. `TurnSdkPeerTest.QualityHasTheAudio*` was an expected failure before that, and `DrainIsNoLoss*` guards against false losses.
It costs 3 bytes in each report to an SDK. An SDK of 0.3.0 ignores them.

**What remains.** The record of a cut of only the downlink lacks the packets of the first 280 ms. No status shows the loss on a client's uplink, because the mesh's failover would take it for an outage of the path.
