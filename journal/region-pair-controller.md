# One rate controller per region pair

All figures are simulated, on tuning seeds unless stated. Other layers changed meanwhile, so only figures in one row compare.

**Problem.** Each trunk had its own controller with eight detectors. Summaries, graded tolerances and a second, elected
controller for audio coordinated them: 4,220 lines, in which every misclassification added load. The detectors relied on a full
queue dropping large datagrams first. Behind a queue that counts packets, `short_lossy_queue` had 35 to 42% bad windows.

## Options

| Option | Result |
|---|---|
| Keep the controllers, and add a shared estimate for routing (a prototype) | `trunk_fall`: 4 breaches in 200 where there were 10, and a worst flow of 68%. It adds a third estimate. |
| Remove detectors one at a time | Only `BusyPeriod`, `OutageFilter` and `QueueLengthEstimator` were dispensable. Packet queues stayed broken. |
| The access links' law on each trunk | Six scenarios failed. One of several trunks takes shared loss for path loss, or probes at its siblings' expense. |
| A finite rate on every link, raised only by delivery | `failover` went from 0 to 21% bad windows, since a failover multiplies a trunk's load at once. |
| Configured capacities | No gain over the estimate. A policer's usable rate is far below its nominal one. |
| Every relay broadcasts its sums and computes the same decision | Not built. Messages grow with the square of a region's size, and relays would disagree on the phase of a test. |
| **One controller on a hashed relay, with the pooled samples of all lanes** | Chosen. Its rate is the bottleneck's whole load, so one experiment replaces the detectors. |

## Gains and failures on the way

| Change | Effect |
|---|---|
| Shedding audio on the estimate alone | A worst flow of 50% where all audio fitted. It now needs a measured deficit. |
| Shedding after a deficit of 100 ms | On real processes beside four CUBIC flows, 97 of 400 flows lost their audio for 4.5 s. A moderate deficit must now last two round trips. Three delayed a true overload by 1.4 s. |
| Exempting lanes only after a signal | One capped relay pair never made a signal in the pooled samples. |
| Exempting a lane that had just been congested | Late reports of a drained queue exempted all lanes with media, which refilled it. With one more test for a drained queue, the fix took `trunk_fall` from 5 to 3 breaches in 400, and `packet_queue`'s worst flow from 87 to 97%. |
| Revoking the verdict "lossy path" when a multiple of the rate delivers no more | `trunk_fall`, with smaller changes: 9 to 5 breaches, worst flow 85 to 95%, settled bad windows 0.64 to 0.30%. |
| A queue postpones suspicion | `trunk_fall`: bad windows 1.52 to 1.24%. |
| Counting overflow as path loss | It overestimated policers (`capacity_fall`: 5% bad windows), and in adverts it caused copies and moves. |
| No redundancy from 25 ms of queue, not 60 ms | Audio that needs parity fell from 99.84 to 99.06%. |
| Resuming unpaced after overdue acknowledgements | A burst of 813 Mbit/s into an 8 Mbit/s link. Pacing it on lossy paths too cost `four_hop_bursts` 6 to 10 points of video2. |
| Probing a capacity that the remaining flows fit | Video after the fault in `herd`: 93 to 98%. |
| Shedding single ranks of audio, not pairs, and filling to 90% | `changing_audio_bottleneck`: 38 to 45% of the audio; the old limiter had 39%. |
| Holding all new calls for 0.5 s after a burst | `overload_burst`: the established calls' bad windows 3.7 to 0%. It first made them worse, because an unconfirmed capacity read as zero and offered callers a bypass. |
| Measuring a fallen capacity only after its signal | `capacity_fall`: from 2 failures in 9 seeds to none in 14. |
| Keeping a recent queue out of a hop's delay | 109 deep queues: settled bad windows 3.9 to 2.7%. |
| Taking two rising round trips for a queue, not three | Rejected: 27 to 23 breaches in those 109, but callers stayed on a longer path for 2.8 s. |
| No redundancy during a backoff with any queue | Rejected: it cured the five breaches of narrow packet queues, but `severe_loss_with_jitter` rose from 1.3 to 5.1% bad windows. In repeated backoffs only, it cured fewer and still failed a test with jitter. |
| Taking any test that delivers under 70% of the audio for a bottleneck | Rejected: `extreme_loss` fell from 98 to 91%. |
| Testing severe path loss again periodically | Rejected: no gain, and 3 points less video in `extreme_loss`. |

## Removing each rule

About 55 `trunk_fall` seeds, and one seed of 37 scenarios. Small effects are not resolved.

| Without | Largest effect | |
|---|---|---|
| Video waiting for overdue acknowledgements | `deep_queue` audio 100 to 93%; `trunk_fall` bad windows 0.7 to 2.3% | Kept |
| Paced resumption | `cap_lifted_after_overload` audio 75.2 to 73.1% | Kept |
| The notice of a growing queue, before a capacity is known | The same, 75.2 to 68.8% | Kept |
| Small datagrams and bursts behind a policer | `audio_overload` 73.0 to 71.8% | Kept |
| Faster detection of dispersed loss | `oldest_calls_stay_whole` 80.2 to 79.5% | Kept |
| Ending a backoff early after an outage; pacing the repair of an outage | None. This set has few short outages; see [link-repair.md](link-repair.md). | Kept |
| Resetting the path's delay after a lasting deficit | None | Deleted |

## Where it is worse, or no better

[trunk-onset.md](trunk-onset.md) continues from this list.

- `trunk_fall` misses the required level: 7 of 300 new scenarios breach, where 1% may. Nearly all are a gap of 1 to 3 s at the onset of a
  queue of 350 ms or more, on a link that holds under three times its audio. Feedback takes 0.7 s there. Audio, and the probes and
  acknowledgements of up to 36 trunks, then leave little to drain the queue. Slower probes and less audio headroom each removed at most 4 of
  27 such breaches. Later searches removed none of 12, and no replay 2.
- `trunk_beside_tcp` misses its 98% for the worst flow on about half of the seeds, by up to 0.5 points. On real processes its audio is no
  longer shed, but video0 has only 42 to 53%.
- `oldest_calls_stay_whole`: the old calls have about 25% bad windows, at the two onsets. Unpaced audio overloads a policer
  during the test too, so the first verdict can be wrong and cost 0.5 s.
- `long_queue`: audio 98.0 to 97.7%. Reports reach the controller only after the queue of both directions.
- `changing_audio_bottleneck` misses an expectation on 3 of 8 seeds. In the traced run, traffic other than the trunks' took half of the link.
- `short_queue_lossy_bottleneck` still fails on most seeds. Its onset drops 0.4 s of audio with no time for a retransmission.
