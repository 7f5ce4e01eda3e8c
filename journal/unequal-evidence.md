# Comparing pairs with unequal evidence

All figures are simulated unless marked. Other parts changed in the same hours, so compare only within a row.

**Problem.** After [the last changes](silent-links.md), callers still left working pairs, and chose the wrong standby on narrow links. A line for each change of a caller's plan showed
one kind of cause: the pair in use has a history of losses and delays, and an idle one has few samples or none.

| Case | Cause | Change | cb43185 | Before | After |
|---|---|---|---|---|---|
| `short_cuts`: bad windows, 4 seeds | After a cut of all paths, only the selected route's receipt shows losses | A route with a receipt always gets 400 ms to recover | 18% | 27% | 6% |
| `real_links_outages` with 32 calls: moves per flow, 4 seeds | A new path's round trip was compared with one from the stall, and the selected link was removed when another returned first | The slow sample must be the newer one; links get 300 ms to return. Measured with the row above. | | 1.13 | 0.87 |
| The same | The peer searched while only this caller's downlink was stalled | A caller that hears no relay reports that | | 0.87 | 0.80 |
| `draining_standby...`: failing seeds | A new selection was left without a receipt, and an old receipt selected an egress that the peer had withdrawn | A receipt is needed for 1 s; an unlisted egress is left | | 4 of 10 | 1 of 24 |
| `caller_leaves_a_remote_primary...`: audio on time after the fault, 24 seeds | The trial's receipt waits in the queue that it should escape | Duplicates start at once, and degradation makes the trial urgent. The latter alone fixed the test's seed, and left the mean unchanged. | | 95.6% | 95.9% |

Fewer moves did not change the bad windows of `real_links_outages` (32.1%). Of the remaining moves, many are the egress's redirection to a standby during a stall.

## Narrow links

Bad windows of local calls on 210 kbit/s, when their region dies (24 to 32 seeds), and when one relay dies beside a brownout (12 seeds).

| Option | Region | Brownout |
|---|---|---|
| cb43185 | 7.7% | 4.2% |
| Before, on 12 seeds | 13.5% | 6.9% |
| One delayed heartbeat no longer replaces the ticket's standby | 13.2% | |
| The standby reports the loss of its trunks, in place of the caller's estimate from 20 datagrams | 11.5% | 2.8% |
| The replay also skips packets with under 50 ms left, in place of 25 | 8.8% | 1.7% |
| Under 75 ms | 6.5% | 3.5% |
| **Under 65 ms**, on other seeds | 7.3% | |

## Results

| Measure | cb43185 | Before | After |
|---|---|---|---|
| `world_mobile`, seed 8801: longest gap, ms | 400 | 706 | 332 |
| Bad windows, %; moves per flow | | 0.07; 0.93 | 0.06; 0.99 |
| `cpu_faults`, seed 8801: most moves | 21 | 30 | 26 |
| `search-faults --clock-faults`, 1,500 seeds from 882000001, which were traced | 6 | 13 | 8 |
| `--unreported-clock-faults`, from 883000001, also traced | 7 | 9 | 6 |
| Without clock faults, 500 new seeds from 991000001 | | | 1 |
| `two_networks`, seeds 7701 to 7703: longest gap, ms | | | 321 to 373 |
| The same with 30 calls on real processes | | | 264 |
| `two_real_links`, seeds 9901 and 9902: bad windows, % | | | 2.3, 2.2 |
| The same with 20 calls on real processes | | | 2.7 |
| `real_links_outages`, seed 9901: bad windows, %; moves per flow | | | 31.6; 1.08 |

These precede the last row of the first table. Several clock breaches had the cause of [K250](bugs/K250-live-migration.md). The scenarios of seeds 660000043, 770420999 and 991000272
fail on 7, 1 and 6 of 8 other seeds with cb43185, and on 7, 0 and 2 with this code, so they are no regressions. Those of 882000979 and 882001432 are, and remain. That of 883000227
failed 3 of 6 seeds after these changes and none before.

No expected failure passes every seed, and no budget shows that one is impossible. Failing seeds of ten: `black_holes_behind...` 1, `false_alarms...` 1, `cut_just_after...` 3,
`region_crash_with_a_narrow_link...` 3, `narrow_trunk_with_a_lossy_link...` 4, `short_outage_of_a_very_narrow...` 8, `remote_primary_behind_a_policer` 9, `gap_with_overlapping_faults` 10.

`VideoReturnsWithinSecondsOfABurstOfHeavyLoss` has means of 93.3% before and 92.8% after these changes on 32 seeds, and about a third of the seeds miss its 90% with either.
The code grew from 3,345 to about 3,400 lines, and no further rule was ablated.

## Tried and dropped

`experiments/pair_trial_variants.patch` has the first four.

| Option | Failing runs with and without it |
|---|---|
| In a bypass, the original takes the new pair, because a shedding ingress makes no duplicate | 17 and 17 of 70: it helps 660000043 as much as it harms 991000272 |
| Likely pairs are probed first in a reduced scope | 22 and 20 of 48 |
| A doubt that the selected pair shares starts no backoff | 19 and 20 of 48 |
| A pair near the deadline tries a faster one | 21 and 20 of 48 |
| Speculative duplicates in a reduced scope | 13 and 5 of 24 |
| A trial outlasts a pause in the selected link's loss, or ends without a backoff | `remote_primary_behind_a_policer`: 8 and 8 of 8 |
| Slower hellos while the network is silent | `short_outage_of_a_very_narrow...`: 3 and 7 of 8, but `lost_first_datagram...`: 2 of 10 and 0 of 12 |
| No recovery of the route on a path that has not answered | 9 and 7 of 60 |
