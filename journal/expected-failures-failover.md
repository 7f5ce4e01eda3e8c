# What failover still misses

Figures are simulated on f8b92b96, or on a draft of it that lacks the delay-driven ceiling, unless marked. [Another entry](second-faults.md) has the last changes.

## Expected failures

These became regression tests with unchanged limits, after 20 of 20 seeds of the test mesh: the fallback to TLS at 300 ms, the search over TLS at 120 ms, long stalls of TCP
before a partition, and the first move to throttled UDP. `caller_bypasses_a_narrow_trunk_through_the_peers_relay` passes 20 new seeds, and is no longer expected to fail on any.
The search over TLS at 160 ms fails all 20.

Several scenarios below pass their own three seeds, but none passes 19 of the 20 from 8101. **No budget shows that any of them is impossible.**
The causes and attempts are from [two](silent-links.md) earlier [entries](unequal-evidence.md).

| Scenario | Failing of 12 on cb43185 | Of 20 now | Cause, and what was tried |
|---|---|---|---|
| `region_crash_with_a_narrow_link_from_the_nearest_standby` | 5 | 5 of 60, after the breaker's last change | A link with 45% of loss is left only after a second |
| `remote_primary_behind_a_policer` | 12 | 3 | Each direction needs a trial of a second, and each resumption of video costs audio |
| `black_holes_behind_access_queues` | 8 | 4 | Gaps of 1.1 s; not traced |
| `cut_just_after_shed_audio` | 6 | 5 | The dead route's last limit explains the first 700 ms as congestion |
| `false_alarms_on_a_long_trunk_beside_a_black_hole` | 3 | 7 | Not traced |
| `region_loss_on_long_lossy_path` | | 9 | Not traced |
| `gap_with_overlapping_faults` | 12 | 11 | Audio is late in a trunk's queue, and its relay allows no bypass |
| `short_outage_of_a_very_narrow_access_link` | 12 | 13 | The outage leaves 400 ms of the second, and a round trip takes 60. The hellos of a search fill the queue of 300 ms. Slower hellos helped here, and broke `lost_first_datagram...`. |
| `region_loss_on_narrow_access` | 12 | 17 | The proof takes 200 ms, detection 130 to 170, the detour 32 and the replay's queue about 60: 422 to 462 ms of 400. That loses one to three of the five packets allowed, so it is near the limit, but not beyond it. |

## Breaches of the random-fault search

**The goal of no breach is missed:** 4 of 3,000 new seeds from 996000001 breach, which is not measurably fewer than 17 of 10,000. All four also breach without the last changes, and none was traced.
996000002 has a black hole and a policed trunk, and 996002730 has 15% of access loss after a policed brownout. 996001539 has a gap of 1.5 s, when a region's only relay is a black hole
and the link to the next is capped. 996002933 has a gap of 3.2 s (1.8 s without the changes) while the only transit region is paused and another region returns.

Of the 17 breaches in 10,000 seeds from 990000001, 11 still breached before the last changes, and three do now: 0351, 7317 and 9402. Seeds are given by their last four digits.
On seeds 1 to 12 of those 17 scenarios, 27 of 204 runs fail, against 70.

| Scenario | Failing of 12, before and now | What is known |
|---|---|---|
| 0351 | 7, 7 | Audio is late in a trunk's queue of 300 ms, and the relay allows a bypass only after 1.8 s. cb43185 fails 7 of 8. |
| 6485 | 6, 5 | A trial of a bypass through the same policer blocks a valid pair for over a second |
| 1718 | 4, 4 | After a drain, the mesh loses 0.75 s on the way to the new egress while a transit relay is a black hole. Not traced in the relays. |
| 9798 | 7, 3 | A route at the deadline alternates between valid and invalid |
| 9402, 6486 | 11, 2 and 9, 1 | Video behind a shared policer |
| 9026 | 0, 2 | A trunk of 0.1 Mbit/s; not traced |
| 0106; 1926; 7317 | 6, 1; 1, 1; 0, 1 | Not traced since |
| 2871, 6841 | 8, 0 and 9, 0 | |

## Two networks, and moves

Seeds 9951 to 9953, at full size.

| Figure | Target | Result | Without the last changes to failover |
|---|---|---|---|
| `two_networks`: longest gap, ms | 300 | **322**, 261, 251 | 333 to 357 on other seeds |
| `two_real_links`: bad windows, % | 2 | **2.33**, 2.00, **2.08** | 2.42, 2.17 on the first two |
| `real_links_outages`: moves per flow | 0.5 | **0.68, 0.77, 0.91** | 0.95, 0.86 on the last two |
| `world_mobile`, seed 9951: moves per flow; most moves | 1 | **1.05**; 49 | 1.07; 54 |

Nothing was changed for the last three, and the moves of `world_mobile` were not traced. The last runs on real processes are older: a gap of 274 ms, and 2.08% of bad windows.

## Size

The goal was half of 2,662 lines and 112 constants. `client/paths` and `link/validation` have 3,555 lines, and the goal is missed.
