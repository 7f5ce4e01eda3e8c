# K740: an ICE restart ended a call, or restored no standby

A model-run test with unmodified browsers found three cases. A second one found that the first crash after any harmless takeover cost 2.7 s.

**A rolling restart ended 11 of 12 Chromium calls.** libwebrtc compares the priorities of pairs before their generations, and prunes every pair that is no better than the selected one. After a takeover both selected candidates are
peer-reflexive, so it never checked the pairs of a restart, and the restarted relay had no allocation of the generation in use. The same priority made each further takeover wait for libwebrtc's 2.5 s timeout.

| Option | Result |
|---|---|
| Document that only a new connection restores the standby | Rejected: no fix. |
| Silence the old pair at the first permission of a new allocation | Rejected: an offerer pairs its new allocations with the peer's old candidates, so a slow answer would end the call. |
| **Silence it once the peer has restarted too** | The evidence is a new candidate of the peer, or its check with a new fragment. Media moves to the new pair at once, and the client follows after its timeout without a gap. A restart on which both agents have not checked within 4 s is undone, until there is new evidence. |
| **After a takeover, return the client to the pair of lowest priority** | Every second check of the peer goes to that pair. The client's response shows that it has the pair, and media moves. No packet is repeated. A libnice peer sends no checks, so its Chromium client stays. |

A model-run test of the fix delayed the answer by 6 s, which gave gaps of 1 to 4 s: the timeout was 7 s, above libwebrtc's 5 s for an unanswered pair, and a response alone completed the restart.
A first version also took only a new port of the peer's lowest candidate for evidence. A restarted relay repeated its ports, so some restarts went unnoticed. Ports now start at random, and the client's own check is evidence too.

The standby had kept all old allocations alive, which led to error 486, and could not take over once the allocation that it had adopted was released. It now keeps the newest of each network.
A restarted primary asks its sibling at once whether that serves the client.

**A new standby ended Firefox calls.** A session kept its first credential, so it sent its notices to a removed relay, and both relays served. Each allocation's credential now replaces the session's relays.
The former sibling gets notices for another 30 s, because it may be the one that serves.

**The gateway ignored the new socket of a restart.** It now routes checks by username and responses by transaction, and moves the endpoint when the peer has accepted a check of the new source.

On real processes the rolling restart had gaps of 92 to 123 ms in four calls, and 319 to 480 ms with crashes. Tests: `TurnFailoverTest`, from `ClientReturnsToThePairOfLowPriorityAfterATakeover` to
`RestartedPrimaryLeavesTheClientWithItsStandbyAndRecordsNoSession`, and `WebRtcBundle.IceRestartMovesTheEndpointOnceThePeerHasAcceptedItsCheck`.

**Cost.** After a restart or takeover, Chromium's selected pair is silent for about 3 s while media arrives on the next one. A failure in that time is not covered by the standby within 1 s.

That test also found that answers after 4 s, offers after 10 s, two restarts 1 s apart and `balanced` bundling held, each with a crash after it.

## Clients without libwebrtc

They still need an ICE restart when their relay dies (`TurnUnsteeredClientTest.NeedsAnIceRestart*`). aiortc and libnice keep one allocation, so they send only to the dead address, and their sockets take TURN messages from no other.
A build that steered Firefox like Chromium was tried on real processes. In 2 of 2 calls the standby started no takeover, and Firefox kept its nominated pair and had no audio for the remaining 12 s.
Any client whose relays have both stopped has no allocation left.
