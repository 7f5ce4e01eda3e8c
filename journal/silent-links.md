# A silent link: fading radio or dead relay

All figures are simulated unless marked. Other parts changed in the same hours, so compare only within a row.

**Problem.** With the [path table](candidate-pair-table.md), `world_mobile` had 0.24 and 0.31% bad windows, against 0.04 and 0.08%. Audio-only calls on a recorded
weak link had 7.4%, where plain UDP has none. A line for each change of a caller's plan, for every flow that missed six packets, showed these causes.

| Bad windows | Cause | Change |
|---|---|---|
| A crash, on 210 kbit/s (K422) | The one replay went to the outside standby, across a brownout. The probe of the sibling waited behind that replay, so the lossy standby answered first and was selected. Trials, a search and further replays then filled the link. | Probes leave before the replay. Loss is also averaged over 10 s. One replay after an answer. A link within the region replaces an impaired remote one after one receipt. |
| The return 15 s later | Each caller moved alone, so it sent on one link and received on another. Then 4 s of duplicates came from two relays, each of which took the downlink for its own. | A local call moves from one relay to the next, without duplicates. |
| The same | A new link has no demand, so the shared controller lifted its limit. | The move renews the limit. |
| The end of a long route stops (K420) | The standby spaced its replay for as long as the packets seemed to have time, and ignored its own distance to the receiver. cb43185 has this too. | It counts that round trip: 3 lost packets in place of 9. |
| A fade (K421) | A stall of 100 ms starts the fade. The replay to two standbys then needs 250 ms of a link that barely holds the audio. | No audio takes a standby before one has answered, if the deadline leaves time for that. |
| A paused relay resumes | It forwards 6 KB of old audio that has no clock translation, and so no age. | Not part of this change. |

## When to speculate

Bad windows of local calls on 210 kbit/s, means of six seeds. A third of the first group loses its relay beside a brownout, and all of the second their region.
Each flow has three windows. cb43185 has 2.0 and 5.9%.

| Option | Crash | Region | Recorded fades |
|---|---|---|---|
| Replay and probe at suspicion, avoiding a lossy standby | 4.7% | 24.1% | |
| Probe after 55 ms of silence | 3.4% | 23.3% | |
| Also replay then, if the audio is about to be late | 2.6% | 8.3% | 7.4% |
| The threshold is the longest recent silence, and a high one forbids speculation | 2.7% | 13.1% | 3.9% |
| Speculate only if two round trips and the route exceed the deadline; standbys do not repeat probes themselves | 2.5% | 12.2% | 1.1% |
| **And replay once after an answer** | 1.7% | 10.9% | |
| No probes and no failover at all | | | 0.14% |

Probes alone, every 40 ms with the standbys' own repeats, cost 1.5% on the fades. The loss of a region stays worse than on cb43185, and its cause is only partly known:
an idle link has about 20 datagrams, so 3% and 18% of loss are often confused, and a wrong choice costs ten packets. Redundancy also fills these links now
(3.3 bytes per payload byte against 2.3), so a replay's queue drains slowly. The standby's relay knows the loss of its trunks, and could report it.

In `real_links_outages`, failover is a small share: without any route recovery or search, bad windows fell from 32.2 to 31.9%, and without all failover two seeds gained 0 and 0.65 points.
The relays alone then make 0.45 moves per flow.

## Two networks

| Change | Measure | Without | With |
|---|---|---|---|
| Select the other network as soon as it has answered | Decodable video0 in `two_real_links` with 20 calls; bytes on the second network | 93.2%; 10% | 95.0%; 15% |
| Hand over only video0 to a limited link | Longest gap of 24 calls in `two_networks`, mean of 4 seeds | 340 ms | 308 ms |

Two defects were fixed without a measurement of their own. A caller that received at another relay than its primary got no duplicates from that relay. And a dormant path
repeated a lost hello only after 20 s, so 2% of the callers had no second network (K423).

## Results

| Measure | cb43185 | Before | After |
|---|---|---|---|
| `world_mobile`, seeds 7701 and 7702, which were traced: bad windows, % | 0.04, 0.08 | 0.24, 0.31 | 0.09, 0.06 |
| Longest gap, ms | 307, 349 | 427, 1,300 | 420, 431 |
| Moves per flow | | 1.14, 1.04 | 1.05, 0.91 |
| `real_links_outages`, seed 7701: bad windows, %; moves per flow | 33.3 | 32.5; 2.15 | 32.2; 1.54 |
| `search-faults`: breaches in 500 seeds from 660000001; in 1,000 new ones | 0 | 2 | 1; 1 |
| `two_networks`, seed 7701: bad windows, %; longest gap, ms | | | 0; 346 |
| The same with 15 calls on real processes | | | 0; 287 |
| `two_real_links`, seed 7701: bad windows; decodable video0, %; its kbit/s | | | 2.25; 95.3; 241 |
| The same with 20 calls on real processes | | | 1.04; 95.4; 242 |

The runs of `world_mobile` precede the last changes below. Both remaining breaches are audio under 98%: the bypass of a narrow link starts a second late, and a trunk with 40% of loss is not bypassed.

Failing seeds of the ten expected failures, of ten new ones. No budget shows that any is impossible.

| Scenario | Failing | What is known |
|---|---|---|
| `loss_with_overlapping_faults` | 0 | Now the regression scenario `callers_bypass_a_policed_trunk_just_after_loss` |
| `black_holes_behind_access_queues`, `region_crash_with_a_narrow_link...` | 1 each | Gaps of 1.1 s |
| `narrow_trunk_with_a_lossy_link...` | 2 | Loss on a remote link counted as the trunk's bottleneck. In a bypass, it now does so only from 30%. |
| `cut_just_after_shed_audio` | 4 | The last limit of a dead route explains the first 700 ms |
| `false_alarms_on_a_long_trunk...` | 5 | Not traced |
| `short_outage_of_a_very_narrow_access_link` | 7 | The link counts as wide, and the hellos of a search fill its queue |
| `gap_with_overlapping_faults` | 10 | Audio is late in a trunk's queue, and its relay allows no bypass |
| `remote_primary_behind_a_policer` | 10 | Each direction needs a trial of a second |
| `region_loss_on_narrow_access` | 10 | The proof takes 200 ms, detection 130 to 170, the detour 32 and the replay's queue about 60. Losing at most five packets needs no further loss in any of 20 flows, at 3% on each link. |

Later changes:

- Early alarms on a link with 11% of loss cost a flow of the scorecard's `thin_access` 6%. They now need under 6% of loss.
- On 88 kbit/s, a standing backlog in the pacer made every packet late. With a bound, the worst of 12 seeds has 85% on time in place of 72%.
- A TLS link is suspected only after 550 ms (K500). Duplicates now start after 230 ms, and the gap is 276 ms in place of 373. Real gaps of 1.8 s on a busy host
  may also come from the relay's report of overload, which suppresses the doubt. That is not fixed.

## Ablation

18 rules were removed in groups of three, on two seeds of 85 scenarios. Six rules whose groups broke at most one run were then removed together.
On four new seeds, 11 of 340 runs failed against 10. One rule, a new full scope when a relay returns, prevented a gap and stays. Five are gone: the preemption of a trial,
the memory of the last failed trial, avoiding the relay of a lossy link as the egress, trials of a faster route, and duplicates that outlast their scope.
The last costs `ended_trunk_queue...` one seed in ten. The group with shared loss and the preference for the peer's primary in a bypass broke two scenarios.
The other groups broke at most one run each, but guard cases outside this set, and stay.

## Tried and dropped

| Option | Result |
|---|---|
| Delay the selection while a cheaper standby has yet to answer | 2.6 against 2.7% in the crash |
| No dials on a narrow link during an interruption | 2.6 against 2.7% |
| Each false alarm delays the next by 5 ms, in place of the longest silence | Better for a region's loss, but no predictor of fades |
| Leave an impaired remote link at once, even while trunks shed | `shed_video...` failed 5 of 6 seeds: probes pass a pair that crosses the same bottleneck on the peer's link |
| Start a remote link at the rate of audio while trunks shed (`experiments/remote_slow_start.patch`) | 30 against 32 failures in 110 runs |
| A trial survives a doubt while the selected pair is invalid; a bypass needs no trial | No gain on 48 runs |
| Slow hellos whenever all paths are silent | No gain |
| 30% of loss on a remote standby counts as a congested mesh | `short_cuts_behind_a_policer` got gaps of 2.3 s in place of 1.0, and 10 against 4 of 40 other runs failed |
| Withdraw a congested remote relay after leaving it | `remote_primary_behind_a_policer` failed 7 of 10 seeds in place of 10, but `caller_leaves_a_black_hole...` 4 of 6 in place of 1 |
