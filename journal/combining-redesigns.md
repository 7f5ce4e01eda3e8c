# Combining the redesigns of wire version 3

The deadline proof, instance order, reception counters, path table, access controller and repair were built side by side, and each was
measured mostly on a base without the others. This entry compares their sum, e0c57e15, with cb43185.

## Results

Simulated, on seed 7701, which nobody had tuned to. The baseline is b928e5ae, which adds traces and playout figures to the lab.
In the product it differs from cb43185 only by file splits and K262's fix, which needs several workers.

| Scenario and figure | Before | After |
|---|---|---|
| world_mobile: bad windows, %; seeds 7701 and 7702 | 0.04, 0.08 | **0.24, 0.31** |
| The same in `weak_signal` | 0.05, 0.23 | 0.75, 0.98 |
| The same in `voice_abroad` | 0, 0.04 | 0.16, 0.31 |
| Longest gap, ms | 307, 349 | 427, **1,300** |
| Playout excess, ms; frozen video0, % | 145; 3.7 | 115; 3.1 |
| real_links: bad windows; decodable video0, % | 6.0; 82.8 | 2.6; 95.9 |
| real_links_outages: the same | 33.3; 70.4 | 32.5; 80.2 |
| throttled_start: longest gap, ms | 2,372 | 89 |
| video_residual_loss: frozen video0, % | 11.4 | 0.7 |
| failover: longest gap, ms | 218 | 217 |
| cpu_faults: bad windows, % | 9.09 | 9.09 |
| cpu_overload: whole calls, % | 89.8 | 100 |
| wire_cost_video: bytes at 0, 1 and 15% loss | 1.25, 1.34, 1.68 | 1.26, 1.36, 1.64 |
| wire_cost_audio: the same | 4.5, 6.3, 9.3 | 4.6, 5.9, 6.5 |
| `search-faults`, 500 seeds from 660000001, against cb43185 itself: breaches | 0 | 2 (660000043, 660000125) |

The regression of world_mobile was first seen with the path table, before the new access controller. [A later entry](silent-links.md) traces it.

On real processes, K91's `shared_access_link.py` now fails. It failed at c33e2ae6 too, with a worst flow of 88%, so the new
access controller is not its only cause.

## What went wrong in the integration

From the codec on, every full run of the seeded simulations had one to nine failures, and each change of timing moved them to other
tests. I first took them for unlucky seeds. The two that I traced over more seeds were real defects of the path table:

| Test | cb43185 | With the defect | Fixed | Cause |
|---|---|---|---|---|
| Crash of a busy sibling: whole calls, mean of 8 seeds | 76% | 59% | 69% | A caller that had just followed its peer to a new egress replayed its audio there, and again on a remote path. |
| `calls_on_wide_clock`: failing seeds | 0 of 8 | 5 of 16 | 0 of 16 | Leaving a slow link to a remote relay also avoided that relay as the egress, although the peer was attached only there. |

For the first, these did nothing: no trials, no searches, no probes, no echo checks, and no recovery from an overloaded relay.
No replay on the second pair gave 69% too, but would have applied to every route failure. 7 points remain unexplained.

So a passing suite says little here: several tests pass on their own seed and fail on a tenth to a third of others. They should bound
a failure rate over seeds. And a change to failover or rates needs world_mobile before it lands; no test caught its regression.

## With all redesigns

28cd7f4d adds the rate ceiling, the trunks' path model, shedding by CPU demand, placement by load and the fixes of failover. The baseline is the same.
Simulated, on the new seed 8801 unless another is named.

| Scenario and figure | Before | After |
|---|---|---|
| world_mobile: bad windows, %; seeds 8801 and 8802 | 0.07, 0.09 | 0.07, **0.11** |
| Longest gap, ms | 400, 418 | **706**, 431 |
| Playout excess, ms; frozen video0, % | 144; 4.0 | 116; 3.2 |
| real_links: bad windows; decodable video0, % | 6.7; 82.9 | 2.0; 97.0 |
| real_links_outages: the same | 33.1; 69.7 | 32.1; 82.1 |
| herding_cut: longest gap, ms; most moves | 274; 10 | 258; 4 |
| cpu_faults: bad windows, %; most moves | 9.09; 21 | 9.10; **30** |
| cpu_overload: whole calls, % | 89.4 | 100 |
| wire_cost_video: bytes at 0, 1 and 15% loss | 1.25, 1.35, 1.50 | 1.26, 1.36, 1.51 |
| wire_cost_audio: the same | 4.5, 6.1, 8.1 | 4.6, 5.0, 6.3 |
| rated_region_loss at full size, seed 1: bad windows, %; longest gap, ms | Not run; K273 has 2.7; 3,000 | 0.18; 478 |
| `search-faults`, 400 seeds from 880000001: breaches | 2 | 0, and 0 of 1,500 from 881000001 |
| `--clock-faults`, 1,500 from 882000001 | 6 | **13** |
| `--unreported-clock-faults`, 1,500 from 883000001 | 7 | **9** |
| Scorecard without `radio`, 216 cases from 88001: breaches | 0 | **1**, in `access_fall` |

No search had a late packet. In the scorecard, `packet_queue` has reached its goal, `cellular` has fallen from it, and `access_fall` and `radio` miss the required level.

On real processes and an otherwise quiet machine:

- A video caller costs 2,194 µs a second, against 1,757 on cb43185 (`compare_builds.py`, one invocation).
- The [independent check](independent-check.md) passes `mixed_clients`, `relay_expiry`, `event_stream`, `tls_failover` and `caller_restarts` at their full size.
- Of the shared cases K247 to K274, K250 fails with a gap of 1.46 s in one of 16 flows, and K272 with 96.1% of audio. K250 passed on e0c57e15, and the cause is untraced. K273's case was stopped before its end.

## With compressed headers

26b45ed9 against cb43185, simulated, on the new seed 9901.

| Scenario and figure | Before | After |
|---|---|---|
| world_mobile: bad windows, %; longest gap, ms; worst flow, % | 0.05; 302; 99.5 | 0.04; 391; **96.9** |
| real_links: bad windows; worst flow, % | 6.2; 96.7 | 2.6; 97.9, which fails its `[expect]` |
| real_links_outages: bad windows, % | 33.5 | 31.6, which fails its `[expect]` |
| herding_cut: bad windows, % | 0 | **0.14**, [a chosen price](region-loss-at-width.md#the-price) |
| cpu_faults; cpu_overload: bad windows, % | 9.09; 0.78 | 9.09; 0 |

`search-faults` on 10,000 seeds from 990000001:

| Option | Seeds with a breach | Gaps | Windows under 98% | Late packets |
|---|---|---|---|---|
| None | 17 | 5 | 14 | 0 |
| `--clock-faults` | 40 | 29 | 23 | 0 |
| `--unreported-clock-faults` | 55 | 41 | 32 | **2** |

**K611:** seeds 990000378 and 990003407 of the last search deliver 19 and 2 packets late. They did so on 72c126b7 too, and not on cb43185.
Both were [a defect of the proof](bugs/K611-trunks-without-a-baseline.md).
