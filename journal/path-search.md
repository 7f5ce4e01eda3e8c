# Path search

**Problem.** Searches run on the forwarding thread, over up to 63,000 links, with a limit of 6 relays.

Bellman-Ford over 5 hops examines every link five times for each set of penalties; it was not built. A* with distances
between regions as its bound takes 12 µs at 320 relays and 24 to 36 µs at 1,000 (real, synthetic topology), and matches
an exhaustive search on 150 random graphs.

**Wrong guess: that a fast search needs no budget.** `world` on real processes, confined to 8 cores, collapsed with 65%
of the relays' CPU in searches. Late wake-ups made trunks suspect, each change emptied the detour cache and started five
searches per egress, and a penalty that every route pays turned A* into a search of the whole graph.

| Change | Share of the profile in searches |
|---|---|
| None | 61% of relay CPU |
| Stop 4,000 links after the start once a route exists; keep detours that still work; token bucket of 4% of a core | 21% of all CPU, the lab included: 120 relays each used their full budget |
| Bucket of 1% of a core, with routine searches refused first | not profiled again |

The starved run still failed after the second step, at about 690 wire bytes per payload byte, so searches were not its
only cause.

**Idle links look better than they are.** In a brownout, the loss estimate of an idle trunk lags by many seconds, and
the lowest of many noisy estimates is always too low. Flows in `probe_storm` went from one lossy trunk to the next: 5.3
route changes per flow. Pooling the estimates of a region pair, raising a trace of loss towards the loss that media
measures in that region, and adding 70% of the loss cost to the stickiness gave 2.3 (simulated; the count includes
audio copies that arrive first).

The pooling has a cost. When one relay pair alone went to 40% loss, its clean sibling inherited that loss, got no traffic
and was never measured; the fault search found flows that stayed for 4 to 6 s. Audio is now copied to any other trunk
from 19% loss, and trunks with media report their recent loss. The flows still take about 4 to 6 s to move, but their
audio is covered meanwhile. Route changes in `probe_storm` rose to 8.1 per flow; `world` stayed at 0.43.

**The work limit hid every backup in a large region.** A relay in the region of 77 in `probe_storm_uneven` had one
candidate path. Its 76 siblings all look promising to A*, their 5,900 links to each other used up the limit of 4,000, and
the search returned the penalised direct route each time. The flow stayed on a long lossy trunk, at 1,300 kbit/s with its
copies. Links within a region that one comparison discards now count an eighth.

**A queue of one relay pair.** Two fault seeds (52099, 54368) capped a single relay pair at 0.1 Mbit/s. Audio stood in its
queue for seconds, because the clean sibling was assumed to share the bottleneck. Dropping that assumption would bring back
the moves within a full region pair, so probes now test it: a sibling whose last two round trips are 80 ms shorter does
not share the queue. The first version measured the queue against the path's least round trip, and missed 54368, whose
path was first used when the queue was already full.

## Figures before release 0.3.0

The following come from
`routing_test --gtest_also_run_disabled_tests --gtest_filter='*Storm*:*Speed*'`, the real ones on a shared AMD EPYC machine.

| | 320 relays | 1,000 relays |
|---|---|---|
| Convergence after a cold start, simulated | 2.0 s; 5.6 s with uneven regions | 4.2 s |
| After a region restarts | 2.0 s; 7.6 s | 5.5 s |
| Route lookup for a packet, real | 16 ns | 16 ns |
| One search | 13 µs | 36 µs |
| First packet to a new egress | 48 µs | 95 µs |
