# K745: without UDP, Chromium needed 3 s to leave a dead relay

A model-run test let the client reach its relays only over TLS. In 11 of 26 calls the failover took 2.6 to 3.9 s. A takeover needs the client's candidate at the standby to outrank the remote candidate of the selected pair.
The relay had chosen the peer's newest stream candidate for that pair, which could be one over TCP or of the peer's primary.

It now chooses the lowest: TLS before TCP, and the standby before the primary. TLS allocations take the upper half of the stream ports, which relays of 0.3.0 accept. On real processes, eight calls over TLS had gaps of 241 to 484 ms, and
eight over TCP 241 to 482 ms. Test: `TurnFailoverTest.OnlyThePairWithThePeersLowestCandidateIsAnswered`.

A TURN peer that has no candidate of as low a priority, such as one with only UDP, still leaves the client to libwebrtc's timeout.

No independent test of this fix has been made.

## A peer with only UDP

`BasicIceController::PruneConnections` prunes each pair that does not outrank the selected one, until that has been silent for 2.5 s. A pair's priority is that of its lower candidate, which for the offer is the client's own at the standby.
These ways around it were examined on paper against that source, and none was built.

| Option | Why it fails |
|---|---|
| A lower priority or a higher network cost for the peer | Both are in the peer's signed check or its SDP. |
| The standby first in `ice_servers` | Clients that use only the first URL would go to the standby, and a takeover in the other direction stays slow. |
| The client's own TCP allocation for the selected pair | All its media would cross TCP. |
| A standby pair that has been answered once | The client selects it at once, and deletes it when it stays silent. |

`TurnFailoverTest.OfferIsExpectedNotToOutrank*` shows that the selected pair has such a candidate. It has no model of libwebrtc.

The second option was later tried on real processes, two calls each. With the standby first, a Chromium peer had gaps under 0.3 s in place of 2.6 s. A Firefox peer had 0.2 s in one call and 3.7 s in the other, and one client had selected its TCP pair.
It was not kept. The four priorities of the two pairs are in the SDP or under the agents' signatures, so no relay can change them.
