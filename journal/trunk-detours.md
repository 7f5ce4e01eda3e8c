# Probes, detours and TCP on trunks

This continues [trunk-path-model.md](trunk-path-model.md). All figures are simulated, on 1 to 4 seeds, so small differences are noise.

"The patch" below means the changes to probes and detours and the removal of two rules, which are in the product since 0692f96f.
[trunk_ablation.patch](../experiments/trunk_ablation.patch) has the rejected variants behind environment variables. All figures precede the trunks' header contexts.

## Beside TCP

The earlier entry blamed the model for taking the slow start's queue for path delay. The timeline showed a simpler cause: the overflow was
expected 0.2 s ahead, but block parity also required pacing, which began 0.2 s after it.

| `trunk_beside_tcp` | Bad windows, % |
|---|---|
| 0.2.1 | 0.5 |
| Before | 8.2 |
| Parity as soon as an overflow is expected | 0.21 |
| And planned for 25% of loss, not 15% | 0.04 |

## Probes that overflowed a vacated link

A collapsed link with 15% of random loss was estimated 20% too low. The next probe took its own correction for a rising capacity, and accelerated to 36 Mbit/s on 20.

| `herding_small` | Worst second's drops while flows move, % |
|---|---|
| Before | 11.6 |
| Acceleration only beyond a rise of 25% | 4.7 |
| A lane stops padding at 8 ms of queue | 5.6 |
| Both, and a probe of at most 1.15 times the delivered rate at first | 2.1 |

In the last three rows, a backoff also raises the rate only if the media is mostly audio, which lowered the drops of the onset from 70 to 64%.
`capacity_fall`, `throttled_start` and `cap_lifted_after_overload` kept their video to within a point.

**A bound on audio by the delivered rate gained nothing.** Two forms were tried: pacing audio at 1.1 times the capacity wherever it fills half of it (22 scenarios,
no consistent gain), and holding it in the lane without the backoff's test once the evidence is overwhelming (`herd_onset_overflows_detours`: 3.6 to 4.3% bad
windows; `herd_with_further_faults`: 12.4 to 11.9%). The audio that misses is sent before the first feedback, or exceeds all detours together. A window in bytes was therefore not built.

## Video that stayed shed after a cable cut

`extra/cable_cut` cuts the busiest of four long cables. The other three hold all audio and video0.

| Change, cumulative | Decodable video0 from 6 s after the cut, % | Bad windows, % | Moves per flow |
|---|---|---|---|
| 0.2.1 | 79 | 0.78 | 3.2 |
| Before | 84 | 0.59 | 4.1 |
| Protection duplicates avoid a bottleneck that is half full, and follow their originals | 81 | 0.20 | 2.6 |
| Routing sees a bottleneck's overhead, and competing with TCP ends at 5% of loss, not 25% | 94 | 0.20 | 2.9 |

The controller shed video for its overhead, a sixth of the link, while routing saw a load that fitted. Duplicates displaced video, left because the link shed,
and returned. On one seed a trunk took its own queue for TCP, and sent 15 Mbit/s into 12 for ten seconds.

Wrong guesses: counting every path that sheds as full gave 80% and 5.8 moves, since flows then fled from the duplicates. Offloading from 93% of
utilization gave 92%. A lower bound on imbalance changed nothing.

## Flows that move dozens of times in a brownout

The ingress does not move them. The report counts the route that delivers first, and a protection duplicate ties with its original. A trial timed the duplicate to
arrive 8 ms later, where the deadline allowed. In an eighth of `world_brownouts`, moves per flow fell from 3.1 to 2.4, but the most of one flow stayed at about 21. Those flows are too
long for the wait, or their protection route, which has no hysteresis, changes. The wait was dropped when standbys began to offer duplicates; the effect of that on moves is not measured.

## The large scenarios

One seed each, without the patch. `world_brownouts` meets both targets (0.056% bad windows, 142 Mbit/s), and `capacity` has 99.99% of its video2. `herding` was not run.

`herding_cut` meets all targets but the settled drops: 11.6% against 10. A policer overflows during the replay, the load falls before the backoff's test, and the
bottleneck is forgotten. Copies for its loss then overflow it again. A first rule to hold such a capacity never applied (12.9%), since the overflow's loss inflated the media's cost. The patch
has the corrected rule, which was not run at full size. In one run, moves for cost filled an unmeasured link, and the backoff's raised rate lost half of its bytes for 0.3 s. Skipping that test
behind a queue raised the worst seed of `severe_loss_with_jitter` from 11 to 22% bad windows.

## Expected failures

No budget shows that these cannot pass. The first four rows are with the patch and with callers that keep their pair through a shared outage, on four seeds.

| Scenario | Figure | Failing seeds |
|---|---|---|
| `short_cuts` | 6% bad windows; 18% on 0.2.1 | 3 |
| `short_cuts_behind_a_policer` | Gaps of 0.45 to 0.84 s | 0 |
| `short_cut_of_a_narrow_link` | 78% of the audio; 83% on 0.2.1 | 3 |
| `nearly_full_link_stays_overloaded_after_a_cut` | 98.4% | 2 |
| `herd_onset_overflows_detours` | 3.6% bad windows | 3 |
| `herd_with_further_faults` | 12% | 4 |
| `audio_overload_hits_old_calls` | 8% | 4 |

## Removing rules

Groups of rules were removed on 22 scenarios with two seeds, and then single rules on six with three.

| Without | Largest effect | Now |
|---|---|---|
| A shorter lag of acknowledgements after congestion; a slow resumption before the allocation | None | Removed in the patch |
| The adaptive lag | `deep_queue`: 0 to 32% bad windows | Kept |
| Long batches in a stall | `deep_trunk_queue`: gap 1.14 to 1.21 s. But old calls in an overload: 6.9 to 2.1% bad windows. | Kept |
| Four rules for links that audio fills | The nearly full link: 97.7 to 92.0% | Kept |
| Five deficit rules | `oldest_calls_stay_whole`: 7 to 12% bad windows | Kept |
| Ignoring the replay in a detour's load | `herd_onset_overflows_detours`: 1.7 to 14% | Kept |
| Three rules for severe loss on a known bottleneck | None, but no scenario of the 22 has that fault | Kept |

`RecoveryBudget` stays: it bounds CPU time, which the path model does not describe. `LanePathSelector` replaced `TrunkAddressPolicy` and `SourcePortSelector`
and is no shorter, because the rules for lost audio are not validation.

## The test that the patch failed

`shed_video_does_not_delay_the_recovery_from_a_cut` failed on 8 of 30 seeds with and without the changes to probes and detours, and on none with 0.2.1. They had only changed which seeds fail.
A caller that left a lossy link to a remote relay withdrew that relay at once, and the relay then shed its downlink. In the partition, the peer had no route to the new primary.

| The former relay stays listed | Failing seeds of 30 |
|---|---|
| While the new primary has no route to the peer, which misses a peer that is attached to it too | 8 |
| **While the peer reports it as its egress** | 1 (seed 23, not traced) |

## A single call on a thin trunk

A trunk of 40 ms under one call with layers of 300, 500 and 800 kbit/s falls to 0.6 Mbit/s. With a queue of 100 ms and no loss, 96% of video0 is on time, against 94% on 0.2.1.
The regression needs loss, and has two causes. After a probe that delivered 570 to 600 kbit/s, the estimate returns to the model's 520. And the overhead, with audio's redundancy, takes 100 kbit/s.

| video0 on time; decodable, %, means of 9 seeds | Queue of 20 ms | Queue of 100 ms, 3% loss, 5 ms jitter |
|---|---|---|
| 0.2.1 | 82; 63 | 81; 36 |
| Before | 81; 66 | 31; 15 |
| A probe's throughput holds until a queue or loss refutes it | 82; 69 | 45; 19 |
| Audio gets only its most valuable copies from a tenth of the capacity, not a fifth | 91; 82 | 65; 37 |
| Half of the overhead is ignored | 90; 82 | 56; 24 |
| **The third and fourth rows** | 92; 84 | 82; 61 |

Audio stayed at 100%. On 20 new seeds of `trunk_fall`, both changes kept the goal, with 99.7% of the fitting video against 99.5.
Both are in the product. They reduce audio's redundancy on most bottlenecks that carry only video0, so they were checked on new seeds:

| Means | 0.2.1 | Before | Both changes |
|---|---|---|---|
| The lossy thin trunk, seeds 101 to 112: video0 on time; decodable, % | 84; 39 | 36; 17 | 86; 69 |
| Its 99th percentile of audio latency, ms | 194 | 138 | 190 |
| Its concealed audio, % | | 1.5 | 1.6 |
| `herding_tiny`, seeds 101 to 103: bad windows; video0, % | | 0; 94.6 | 0; 94.6 |
| `cable_cut`, the same | | 0.52; 88.9 | 0.71; 89.1 |

The latency is that of the queue which the video now fills. One seed makes the difference in `cable_cut`'s bad windows, 1.6 against 2.1%.

## A capacity that was held on weak evidence

A backoff whose load fits the capacity confirms it at a lower evidence, because holding it "sheds nothing". That was false: to discount an overflow's loss, the rule accepted a cost of up to
the capacity times the repair factor, which is 1.16 at 12% of loss, while video is shed from 0.91. On seed 141 of `SingleCallOnALossyTrunkMissesAlmostNoVideo`, a run of random losses
reached an evidence of 2.3, and an uncapped trunk shed 64 video packets. The other 199 seeds missed none.
The cost now counts the random loss of the bottleneck's fit, which excludes overflow, and must be below 85% of the capacity. That seed then misses none.

## Audio that returns to a link of 0.1 Mbit/s

Seeds 990003396 and 990009026 of `search-faults` breached on an earlier build. With other timing they pass, so their scenarios were played on other seeds.
The first breached on none of 24, and was not traced. The second breached on 6 of 48, for two reasons.

- **A false alarm that never ended.** Flows return to a path if its failure was short and began at most 1 s ago. A collapsed link fails again and again, and each failure restarted that second.
  A flow returned after 1.5 s, and lost 0.7 s. The second now also counts from the flow's move.
- **A new flow.** A caller that returns to a restarted relay makes a new flow, whose first path is chosen by score. A vacated bottleneck sheds nothing, so the direct link wins
  although the ingress knows its capacity. The flow loses 0.3 to 0.7 s. [A change that landed later](bugs/K885-new-flow-takes-a-collapsed-link.md) prefers a path with room.

| Breaches | That scenario, 48 seeds | `caller_leaves_a_black_hole_behind_a_congested_link`, 72 seeds |
|---|---|---|
| Before | 6 | |
| **The revert counts from the move** | 4 | 17 |
| The placement alone | 2 | |
| Both | 0 of seeds 25 to 48 | 22 |

With the later changes to callers' links, the scenario breaches on 5 of 48 seeds, all over 3 s after the link has narrowed.
The placement is not in the product, because that second scenario is a regression test, and fails with it on its own seed. In its breaches, the audio of a caller that has returned to its relay
leaves that relay on the receiver's own link, which crosses the narrow link too. Why the callers choose that pair was not traced. It should be fixed first.

## The herds after these changes

`herding_small` drops 0.0% in its worst second while flows move, on seeds 101 to 105. `herding_cut` on seed 101 has 0.07% bad windows and settled drops of 4.2%, against a target of 10.
From 6 s after the cut of `cable_cut`, 99.1 to 100% of video0 is on time and 92.9 to 98.0% is decodable, on seeds 101 to 106.
These ran on drafts of the changes for short cuts. The final code has 95.6 to 96.9% decodable on the first three seeds.

The scorecard's herd of seed 640003 no longer breaches on its own seed, nor on seeds 1 to 6. Seed 1 has 2.4% bad windows: flows on a detour of 4.6 Mbit/s with a queue of 500 ms lose 0.5 s of audio,
4 s after the collapse. The cause was not traced.
