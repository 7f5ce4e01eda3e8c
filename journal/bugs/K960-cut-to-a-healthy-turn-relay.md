# K960: a cut between Chromium and its healthy primary cost 4 to 6 s, and `quality` hid it

**Found by** a model-run test of TURN, in 5 of 5 calls. The standby was reachable throughout. Both records had at most 3 missed packets, where the browsers had lost 200 to 313.

**Cause.** The standby knew only of the primary's health. It accepted the client's checks 4.5 s after its last payload. The primary counted all that it sent as on time.

**Fix.** Silence alone may be a mute, so the primary probes the client (`ReachabilityMonitor`) with a Binding request that an ICE agent must reject. After 350 ms without any payload, or 1 s without a response to a check, it tells the standby.
That probes too, and takes over if it is answered and the primary has not withdrawn its notice. The old instance counts its deliveries since the last contact as estimated losses.

**Rejected on paper.** A takeover on silence alone would move every client that goes on hold, and divert the peer's media for 3 s from one that cannot reach its standby.
The peer's last check as the probe would be a duplicate, and could nominate a pair.

**Tests.** `TurnAccessCutTest`, whose two cuts failed with the probes disabled. The tester's script had gaps of 0.4 to 0.8 s on real processes; the client's records had 21 and 27 missed packets, and the browser 17 and 24.

**Cost.** Up to 20 small packets and their answers in the first 2 s of a pause, about 3 a second with DTX, and 10 a second for 10 s to a client that has vanished.

**What remains.** A cut of only the direction to the client is found at the peer's next check. The peer has `degraded` for the takeover, but its `quality` lacks the packets that never reached a relay.
If the policy drains the standby that has taken over, it offers the client back to the unreachable relay every 4 s, with gaps of up to 1.6 s, as a model-run test found.
