# The loss of the largest region (K610)

## The problem

`extra/world_wide` with a tenth of its calls had 3.05% bad windows against a goal of 0.1%. Local calls had 0.02%, and international ones 6.1%. All figures are simulated.

| Reduction | Bad windows, % | Conclusion |
|---|---|---|
| 55 relays and 450 calls into the dying region; with `limit_cpu` | 0; 0.11 | Unequal regions alone are no problem. |
| 320 relays and 720 such calls; with `limit_cpu` | 0; 0.83 | |
| 320 relays, 5,000 international calls, no CPU limit | 0.01 | My first guess, the budget of path searches with many egresses, was wrong. |
| 15 relays at the real density of 940 callers on four workers; without `limit_cpu` and local calls | 6.4; 0 | It is CPU. |
| The same density on one worker, 1,800 calls, in 30 CPU-seconds | 5.1 | The case used below, `scenarios/extra/small_neighbour_region.toml` |
| That, with the limit only on the dead region's neighbour; on all but the neighbour; at 35% load | 5.1; 0; 0 | The neighbour has half as many relays, so its callers triple. |

## Spreading the standbys: worse

Placement filled several neighbours up to the home region's capacity, and gave the far ones to local calls, which have the most time (`experiments/standby_spread.patch`).
The neighbour's relays fell from about 800 callers to 600, but **bad windows rose to 20%**. A local call through a standby 65 to 75 ms away lost 9 to 12 packets in the worst flows,
and international flows lost as much as before. So the lasting load was not their cause.

## The cause

A trace of every packet of two flows showed it. The relay before a silent egress holds its copy for the outside standby, since a cut is likelier than a dead region, and an answer of the egress
cancels the copy. It sent each when 40 ms were left. The standby then had a socket queue of 30 to 45 ms for a third of a second, so nearly every copy arrived just too late.
The margin was tuned on relays that take no time, and it fails exactly when the copy is needed.

These runs are on a later base, where the case has 3.0% and 2.6% on seeds 1 and 2.

| Change | Seed 1 | Seed 2 |
|---|---|---|
| A standby on the detour delivers the original, and a copy for a relay's own caller does not wait | 2.86 | |
| The copy leaves with 80 ms left | 1.89 | |
| The first row, and copies and paced replays leave with 90 ms left | 1.11 | |
| Only the latter, with 110 ms (seed 1) or 120 ms (seed 2) | 0.14 | 0.17 |
| 150 ms | | 0.19 |
| **120 ms, and a copy for a relay's own caller does not wait** | | 0.11; seed 3: 0.08 |

The last rule matters for cuts. `extra/planes_cut` had 99.984% of its audio on time, 99.952% with the margin alone, and 100% with both. One margin now replaces two.

## The price

After a cut, an earlier copy leaves before the egress can cancel it, and competes for the detours. The small herd is `herding_cut` with a fifth of its calls, relays and caps, over 6.6 s. Bad windows in %, seed 1:

| The copy leaves with | Region's loss | Small herd | `herding_cut` (target 0.2) |
|---|---|---|---|
| 40 ms left, as before | 2.97 | 0 | 0; 99.93% on time |
| 80 ms | 2.17 | 0 | |
| 100 ms | 0.53 | 0.18 | |
| **120 ms** | 0.14 | 1.22, and 0.73 with compressed headers | 0.15; 99.77% on time |
| 120 ms, but after at least 90 ms of waiting, which an answer needs; with compressed headers | 4.22 | 0 | |

For the first 100 ms a cut and a dead region look the same, so no timing wins both. I kept 120 ms, since the full herd stayed within its target. The replay's margin costs the herd nothing.
Not tried: evidence that separates the two sooner, such as the standby announcing that its callers have moved. The full `world_wide` has not been run.
