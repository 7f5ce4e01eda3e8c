# Neighbour plan

**Problem.** A full mesh of 320 relays has 51,040 pairs. Planes need 7,360, but "relay *i* of each region" is undefined
for regions of 77 and 2 relays, and changes when a relay joins.

| Option | Result |
|---|---|
| Plane = rank by ID, trunk between equal planes | Computed, not built. In `probe_storm_uneven`, relays 0 and 1 of the largest region would hold all 39 inter-region trunks and 40 relays none. A join with a low ID shifts every plane above it. |
| Greedy matching on hashes for each region pair | Not built. It is stable, but not transitive: a detour through a third region needs a fourth relay. |
| **Claimed planes, and rendezvous hashing among congruent planes** | 7,360 pairs for 40 × 8, 7,154 for the Zipf regions, 31,500 for 40 × 25 (simulated). With 77 relays against 39 regions of 2, no relay has more than 82 trunks. A join with the lowest ID removes no trunk (`JoinWithALowIdKeepsThePlanesOfOthers`). |

The full mesh ends at 32 relays and not at 46, where the degrees would be equal, because the 40 relays of `herding`
would put 64 thin trunks on each bottleneck instead of 8. That is a judgement; it was not measured.

**Trunks on demand.** The first version asked for new pairs only when no relay of the receiver was reachable. In
`scenarios/extra/planes_cut.toml` the receiver's outside standby was reachable, so nobody asked, and callers moved
between regions for 4.5 s (5.1 moves per flow, p99 latency 172 ms). Asking as soon as the primary has no route gives
2.0 moves and 90 ms. No audio was lost either way.
