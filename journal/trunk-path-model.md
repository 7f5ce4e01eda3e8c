# One model for a trunk's capacity, loss and delay

This continues [trunk-loss-model.md](trunk-loss-model.md). Commit c5c93c5e has the design that it replaces. Figures are simulated unless
stated, on 1 to 10 seeds, so small differences are noise. The callers' failover changed meanwhile.

**Problem.** A cumulative-sum detector, a backoff with about fifteen verdict rules, three ways to revoke a verdict and a two-model fit each
judged a few samples and then forgot them. A wrong capacity stayed until a probe: after one cut, 0.32 Mbit/s was held for 1.3 s while 1.2 to 2 arrived.

## Removing each former rule

2 to 6 seeds of 17 scenarios; one seed beside TCP.

| Without | Largest effect | Now |
|---|---|---|
| Testing a lossy path again | None | The model |
| Refuting a signal early | None; `thin_link_audio_only` 2.8 to 0% bad windows | The model |
| The verdict rules for delay | A path that gains jitter and loss: 0 to 29% bad windows | The model |
| Earlier detection after a surge | A nearly full link after a cut: 98.9 to 98.0% | A lower prior cost for untested rates |
| The compete phase | `trunk_beside_tcp`: 0.1 to 35% bad windows | `CrossTrafficDetector` |
| Keeping the capacity through a cut | The nearly full link: 98.9 to 94.6% | Kept |
| Holding back all but audio while acknowledgements are overdue | Deep queue: gap 1.3 to 2.4 s. But `extreme_loss` 94.2 to 97.6%, and `short_cut_of_a_narrow_link` 65 to 75%. | Kept |
| Final repeats | `short_cuts`: 27 to 99% bad windows | Kept |
| Pacing the backlog of an outage | Only gains: `short_cuts` 27 to 17%, `herd_onset_overflows_detours` 8.3 to 3.5% | Only after 60 ms of suspicion. Without it, 100 ms carry 3.4 times the usual bytes. |

## The model

`PathModel` is a hidden Markov model over a grid of capacities and random losses, decoded by the Viterbi algorithm. Each history carries
its path delay. The phases read one number from it, the evidence for a bottleneck. A probe withdraws that evidence and raises the rate until it returns.

| Step | Effect |
|---|---|
| First version: each period takes the likelier of "saturated" and "idle" | **Wrong.** Near the capacity it fitted the noise of random loss, so the estimate fell from 8 to 5 Mbit/s in 7 s. `trunk_fall` had 86% of its fitting video. |
| The expected loss is a function of the send rate | 99.7%; `short_queue_lossy_bottleneck` 78 to 99.4% of its audio |
| The lanes report their jitter | A path with 40 ms of jitter and 25% loss: 41 to 7% bad windows |
| In its place, noise from the changes between periods, for loss too | 16 to 3% on a later base. Bursts of loss no longer halve the capacity. |
| **A backoff raises the rate when audio nearly fills the capacity** | `severe_loss_with_jitter`: 18 to 1.7%. Audio is not paced, so a lower rate had tested nothing. |
| A bottleneck above all recent rates is cheap | `herd_onto_policer`: worst second's drops 45 to 23% |
| No copies where audio takes 70% of a bottleneck | The nearly full link: 94.4 to 98.4%. Overflow had passed for 14% of random loss, whose copies sustained it. |
| Half of the first shed rank moves up | `changing_audio_bottleneck` had 21 calls on a link for about 28, unless an overestimate admitted the whole next rank. It now has 24 to 27. |

Rejected:

- Higher thresholds, longer periods and a lower prior cost of severe loss did not cure the jitter cases.
- A first test for cross traffic took a queue that filled at once for TCP, which doubled one seed's gap.
- Admitting audio up to 100% of the capacity let it expire in the lane, for old calls too.
- A lane rate of 1.2 times the admitted audio cured that, but kept callers from bypassing a trunk of 125 kbit/s.

**Where one model did not hold.** TCP looks like a capacity that keeps falling, and the callers' recovery after a cut like a tiny one. Both are still
rules. So is all that a lane does before its first feedback. Its bound in flight is still the age of the oldest unacknowledged datagram; a bound in bytes was not
built. The directory therefore did not shrink: 2,411 to 2,481 lines, and 220 to 244 constants. The next candidates are `TrunkPolicy` and the deficit rules of `RegionPairController`.

## Results

"After" is on seeds from 101 for the first ten rows, which were not used for tuning. The other columns are on seeds from 1.

| Scenario and figure | 0.2.1 | Before | After | Bound |
|---|---|---|---|---|
| `policed_audio_overload`: failing seeds | 1 of 4 | 0 of 4 | 0 of 10 | 0 |
| `nearly_full_link_stays_overloaded_after_a_cut`: audio, % | 87.3 | 98.9 | 98.2; 2 of 8 fail | 98 |
| `short_cuts`: bad windows, % | 12 | 31 | 30 | 0 |
| `short_cuts_behind_a_policer`: mean longest gap, s; audio, % | 0.9; 86.6 | 2.6; 85.4 | 1.3; 91.1 | 1 |
| `short_cut_of_a_narrow_link`: audio, % | 83 | 67 | 73 | 87 |
| `audio_overload_hits_old_calls`: their bad windows, % | 26 | 3.6 | 3.8 | 0 |
| `deep_trunk_queue`: gap, ms | 1,060 | 1,041 | 1,115 | 1,000 |
| `herd_onset_overflows_detours`: bad windows, % | 1.3 | 5.6 | 0.5 | 0.1 |
| `herd_with_further_faults`: the same | 8.7 | 17.5 | 7.0 | 0.1 |
| `short_queue_lossy_bottleneck`: worst flow, % | 98.2 | 96.4 | 97.1 | 98 |
| `overload_burst`: established calls' bad windows, %; one seed | 0 | 1.0 | 0.6 | 0.1 |
| `trunk_beside_tcp`: bad windows, %; one seed | 0.25 | 0.12 | **12** | |
| `trunk_fall`, seeds 501 to 530: bad windows; fitting video, % | 0.65; 99.4 | | 0.78; 98.9 | 0.5; 95 |
| `herd`, seeds 501 to 504: bad windows; recovered video, % | 0; 99.2 | | 0; 96.9 | 0.5; 95 |

The last four rows precede the final constants. Two further scenarios had no bad windows on 0.2.1 or with the model: a cut under 60 video calls with two
narrow detours, and a ramp from 10 to 100 video calls. The full-size herds and `world_brownouts` were not run.

## What remains

- **Beside TCP** the worst flow has 98.2%. The model takes the slow start's first 60 ms of queue for path delay, so pacing and block parity start later than they did.
- **Cuts of a capped link.** For a second after the first cut, the callers' links to remote relays send 5.5 to 6.5 Mbit/s for 1.5 of audio. The trunk also offers
  its audio twice, because it reroutes onto a sibling that is equally cut.
- **`short_cuts`.** By arithmetic, 400 ms less 80 of path and 12 to 17 for the final repeat leave about 305 ms, against cuts of 300. Two cuts share a window that may
  lose 5 packets. An unpaced backlog gives 17%; a burst of 40 ms, redundancy during it and shorter batches each gave 23 to 29%. No budget shows that 0 is impossible.
- **`deep_trunk_queue`.** The earlier entry's budget gives 1.02 s even if audio is dropped from the first feedback on.
- **`changing_audio_bottleneck`** depends on its seed, and fails on one of the last two tried. A policed path that gains 150 ms of delay is taken for a queue for 2 s.
