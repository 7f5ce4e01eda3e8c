# K595: an abandoned TURN session stayed a degraded caller

A TURN client without ICE owes no packets, so its session stayed primary until the allocation expired, ten minutes later by default. If the peer vanished without a hang-up,
the session had `peer_silent` for all that time, and `status` named a degraded caller in a call that nobody was in. [K570](K570-turn-stream-reset.md) exposed it, because the end of a
peer's TCP stream had been a hang-up. The cause does not depend on the peer's transport, and it also applied to a client that had never sent.

| Option | Result |
|---|---|
| End every session after 10 s of the client's silence, as with ICE | Rejected: it interrupts a client that only receives. |
| Leave such sessions out of the count | Rejected: the call would stay active and its record open. |
| **End the session when it is degraded, and both the client and the peer have been silent for 10 s** | It is recorded as lost. The allocation stays, and the next packet of either side resumes the call. |

Two clients without ICE that both vanish over UDP cannot be told from two idle ones. They count as connected until their allocations expire.

Test: `TurnAbandonedCallTest`, which failed before the change (simulated).

## Clients that send RTCP

RFC 3550 obliges a client that sends RTCP to go on during a hold. So one without ICE that has sent reports over a second or more now has `no_relay` after 6.5 s of silence, as one with ICE has. Two such clients are lost 10 s later, and their next packet resumes the call.
`TurnCall.ClientsWithoutIceThatStopTheirRtcpAreLostAndCanReturn` failed without that. The cost is a false `no_relay` for a client that stops its reports on hold.

Ending each session by its own timer failed: the peer's report began a new session at the relay that had just ended one.

No fix exists for clients without ICE and RTCP. RFC 8656 asks nothing of them between two refreshes, and gives a server no request that they must answer. So a vanished pair and an idle pair send the same, and either verdict is false for one of them.
