# What failover still misses

Figures are simulated on cba7aed3 unless marked.

## Expected failures

Of the ten that the pair table was to fix, one is a regression test. None of the others passes all 12 seeds from 7001, so none has moved.
**No budget shows that any of them is impossible.** The causes and attempts are from [two](silent-links.md) earlier [entries](unequal-evidence.md); nothing further was tried.

| Scenario | Failing on cb43185 | Now | Cause, and what was tried |
|---|---|---|---|
| `black_holes_behind_access_queues` | 8 | 1 | Gaps of 1.1 s; not traced |
| `cut_just_after_shed_audio` | 6 | 1 | The dead route's last limit explains the first 700 ms as congestion |
| `narrow_trunk_with_a_lossy_link_to_the_only_standby` | 7 | 1 | Loss on the remote link counts as the trunk's bottleneck. A threshold of 30% removed most failures. |
| `region_crash_with_a_narrow_link_from_the_nearest_standby` | 5 | 1 | Gaps of 1.1 s; not traced |
| `false_alarms_on_a_long_trunk_beside_a_black_hole` | 3 | 2 | Not traced |
| `short_outage_of_a_very_narrow_access_link` | 12 | 8 | The outage leaves 400 ms of the second, and a round trip takes 60. The hellos of a search fill the queue of 300 ms. Slower hellos helped here, and broke `lost_first_datagram...`. |
| `gap_with_overlapping_faults` | 12 | 9 | Audio is late in a trunk's queue, and its relay allows no bypass |
| `remote_primary_behind_a_policer` | 12 | 11 | Each direction needs a trial of a second, which is a choice of the design. Trials that outlast a pause in the loss gained nothing. |
| `region_loss_on_narrow_access` | 12 | 12 | The proof takes 200 ms, detection 130 to 170, the detour 32 and the replay's queue about 60: 422 to 462 ms of 400. That loses one to three of the five packets allowed, so it is near the limit, but not beyond it. |

## The 17 breaches in 10,000 seeds from 990000001

None is fixed. They are grouped by their faults and by the routes of the failing flow, which is weaker than a traced cause. Seeds are given by their last four digits.
In brackets, on how many of seeds 1 to 8 the same scenario fails with cb43185 and with 6994c992; without brackets, on none with either.

| Kind | Count | Seeds |
|---|---|---|
| A caller's region is dead or drains, and a link between regions is capped | 8 | 0351 (7, 3), 0537, 1926, 1984, 6485 (2, 2), **6486 (0, 6)**, **6841 (1, 6)**, 9402 (5, 8) |
| A caller's region is dead, and loss, a cut or delay hits the replacement | 4 | **0106 (0, 3)**, **2871 (0, 5)**, 7317 (0, 1), 9798 (6, 5) |
| Routing moves audio back onto a trunk of 0.1 Mbit/s | 2 | 3396, 9026 (0, 1) |
| The peer's relay drains at the end of a route of 190 ms, and 0.45 s is lost before the sender changes its egress | 1 | 1718 (0, 2) |
| A brownout adds 250 ms; or an access link has an MTU of 576 and 15% of loss | 2 | 3053, 3626 |

The bold ones are clearly worse than on cb43185. So in 12 of 17, a caller depends on its own link to a remote relay, which the mesh can neither reroute nor shed.
Two were traced, on a build whose timing differs slightly:

- 6841: the queue on the way to the remote primary is taken for that of the caller's own last mile. One caller's scope of recovery stays none for 0.6 s, and it dials another region 1 s after the fault.
- 9798: the selected route is at the deadline, and alternates between valid and invalid. The sender's scope alternates between none and reduced, and the dials of its search are dropped before their handshakes end.

`search-faults` on 600 new seeds from 993000001 has one breach, 993000413, with and without the fix of [K594](bugs/K594-bypass-through-the-same-queue.md).

## Two networks

One run each, at full size. All other targets of both scenarios are met. Nothing was changed for them.

| Figure | Target | Simulated, seed 9931 | Real processes, seed 1 |
|---|---|---|---|
| `two_networks`: longest gap, ms | 300 | **317** | 274 |
| `two_real_links`: bad windows, % | 2 | **2.17** | **2.08** |
| Audio on time, % | 99.8 | **99.79** | **99.78** |
| Decodable video0, % | 95 | 95.7 | 95.6 |

## Size

The goal was half of 2,662 lines and 112 constants. `client/paths` and `link/validation` have 3,402 and 78. With `PeerTracker`, which the old count includes, they have 3,681 and 88.
The old count omits `RelayConnection`, which is 513 of the new lines. By any of these counts the goal is missed.
