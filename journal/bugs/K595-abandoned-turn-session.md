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
