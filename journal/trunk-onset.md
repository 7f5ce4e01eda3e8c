# The first second of a trunk's bottleneck, and trunks beside TCP

This continues [region-pair-controller.md](region-pair-controller.md). Figures are simulated unless stated. Three enriched sets of
scorecard seeds served for tuning, cut off after the fault:

| Set | Scenarios | Selection |
|---|---|---|
| Deep | 120 of about 3,400 `trunk_fall` seeds | A queue over 300 ms, under 400 kbit/s a call, two video layers or more, at most 25 calls |
| Narrow | 200 of about 1,500 `trunk_fall` seeds | Under 220 kbit/s a call, or 330 on a long or lossy link |
| Packet | 300 of 7,568 `packet_queue` seeds | Trunk cases with at most 9 calls and under 280 kbit/s each |

Settled bad windows of the packet set move by about 0.3 points with any change, so smaller differences are noise.

## Deep queues

**Problem.** 8 of 600 `trunk_fall` scenarios breached, 7 of them by a gap over 1 s. A trace of the bytes offered to the cap showed
why. Video filled a queue of 430 ms within 30 ms, and the first sample came 700 ms later. Meanwhile each of up to 36 trunks took
the silence for a failure. For 360 kbit/s of audio, a link of 850 kbit/s was offered 650 of replayed audio, 670 of probes and
acknowledgements, 150 of path probes and 200 to 400 of callers' searches. Earlier attempts had removed one of these at a time,
which gains nothing while the sum exceeds the link.

| Change, cumulative | Breaches in the deep set |
|---|---|
| Before | 39 |
| Lanes report overdue acknowledgements. With two far relays overdue, all lanes stop video and redundancy, batch, and probe slowly. | 23 |
| The round trip's rise is pooled too. A late acknowledgement on any lane postpones suspicion on all, and spaces control datagrams. | 10; 16 without the first, 13 without the second |
| The same state tells callers that the trunks are congested | 12 to 6, on a later base |

| Rejected | Why |
|---|---|
| Postponing suspicion whenever the pair is overdue and the peer is heard | 5 to 3 breaches in the 14 worst seeds, but a one-way cut looks the same and would fail over up to 200 ms later. |
| Withholding audio until the queue has drained | Not built. The forward queue is measured after 0.85 s, too late for the gap. Before that, only the reverse direction may be full. |

What remains is a few calls on a link of twice their audio. Their first late acknowledgement arrives after the suspicion.

The goal of 0.5% bad windows is out of this design's reach. Nearly all bad windows are the onset of a queue that alone breaks the
deadline, and video fills it before any feedback. `long_queue` (97.7%, target 98) is the same case.

## Narrow links

Redundancy sustained its own cause: a queue lengthened the round trip, which called for parity, and overflow was tracked as path
loss, which called for more.

| Change | Gain by itself |
|---|---|
| A bottleneck that audio fills to a fifth refuses duplicates. A backoff then really lowers the rate. | Packet set: settled bad windows 1.16 to 0.57%, worst flow 81 to 93% |
| Repair plans with the round trip less the lanes' own queue | 1.26 to 0.69% |
| Parity covers 4 points beyond the path's loss, not 8 | 0.95 to 0.57% |
| The path's loss is not tracked beside a small standing queue | 0.78 to 0.59% |
| Parity's bursts may use the room that the bottleneck has | `short_queue_lossy_bottleneck`: bad windows 18 to 6.7% |
| Parity stays essential at a high instant loss, which thin lanes have by chance | The same: 6.7 to 2.2% |
| A verdict "lossy path" is revoked when 1.4 times the rate delivers little more | Narrow set: settled bad windows 0.21 to 0% |

Wrong guesses: probes were blamed for `short_queue_lossy_bottleneck`, but a tenth as many changed nothing. Limiting a probe to 12%
above the capacity kept audio shed for 6 s after a cap had ended. Batching for 20 ms, a lower floor for audio's rate, no redundancy during
backoffs, a stricter offer of bypasses to callers, and pausing video on a lane's own heavy loss gained nothing.

## Beside TCP

On real processes each small rise of TCP's queue lowered the capacity, from 35 to 16 Mbit/s in 12 s, and a growing queue counted
as a deficit of audio.

| Change | Gain |
|---|---|
| A phase in which delay is no signal, entered when a long queue stands or grows at a low rate | video0 20 to 80% or more |
| Redundancy before the overflow, during a backoff with a growing queue | Bad windows 17 to 9% |
| Planning it without time for a retransmission | 21 to 9% |
| A deficit needs loss or lateness | Not isolated |

The first version entered that phase on narrow links too, after a burst of the callers' own traffic, and then hid its own queue
(worst flow 57%). The second entered it under plain audio overload. Hence the minimum rate, and the room for audio that it requires.

A late sweep of paths that gain delay and jitter at once found a third error, which no scenario covered. Jitter passed for the growth
of TCP's queue, and the earlier signal had too few datagrams for the loss test. With 80 ms more delay, 60 ms of jitter and 10% loss,
bad windows had risen from 5.6 to 17.7%. A delay that appears as a step and stands at a low rate is now the path's own, which gives 0.7%.

## Removing each rule

150 packet, 80 narrow and 50 deep scenarios, 14 narrow herds, and 3 to 12 seeds of 15 scenarios.

| Without | Largest effect | |
|---|---|---|
| Replacing the signal after a known capacity's fall; "loss followed the delay"; detection of a jump of the load | None | Deleted |
| Counting loss without the longest outage | None, once the threshold rises with the path's loss | Deleted |
| `OverloadDetector` and `OutageRecovery` as classes with measurements of their own | None. The policy has the same measurements. | Merged |
| Two rules added during this work: a capacity that follows a falling path loss, and a "verified" capacity | None | Deleted |
| Refuting a signal early | None in the set, but four bursty hops have a false signal every 7 s | Kept |
| Heavy loss beside a standing delay confirms a bottleneck | None in the set; then `oldest_calls_stay_whole` failed on 4 of 12 seeds | Kept |
| A delay that has varied confirms one | Packet set: settled bad windows 0.69 to 1.25% | Kept |
| Slow resumption until the allocation | Missed at onset 47 to 61 ms | Kept |
| The adaptive bound on late acknowledgements | Deep set: missed at onset 218 to 251 ms | Kept |
| No overload just before a suspicion | Herds: bad windows 0.5 to 1.4% | Kept |
| Small datagrams and paced acknowledgements | `single_trunk_cap` 99.4 to 97.7% | Kept |
| A lane's own evidence before it sheds audio | `single_trunk_cap` fails on every seed | Kept |
| Holding a burst of calls | `overload_burst`: the established calls have 3 to 6% bad windows on every seed | Kept |

## Two collapses after the callers' recovery was simplified

- Under audio overload at a policer, an inconclusive test gave the verdict "lossy path". Copies multiplied the load by ten, the trunks
  turned suspect, and the callers' recovery kept 25 Mbit/s flowing (2 of 12 seeds of `changing_audio_bottleneck`; now none). Only that
  trigger is fixed: the callers' flood can still sustain itself once trunks are suspect.
- A long queue no longer suspended the callers' recovery, and `trunk_fall` seed 30869 had a flow at 4% (now 99%, with a gap of 1.9 s).
  It suspends it again, on direct routes only: on longer ones that breaks `narrow_later_hop_does_not_stop_the_recovery`.

## Result

Simulated, on a build from before the last adjustments of those two fixes.

| Set | Breaches | Worst flow | Bad windows |
|---|---|---|---|
| `trunk_fall` before this work, seeds 1 to 600 | 8 | 85% | 1.05% |
| `trunk_fall`, seeds 40001 to 41000, not used for tuning | 3 | 97% | 0.66% |
| `packet_queue`, the 465 trunk cases of seeds 30001 to 31000 | 1 | 95% | 0.61% |

Still open: `short_queue_lossy_bottleneck` fails on half of its seeds, `trunk_beside_tcp` on 2 of 24, and `oldest_calls_stay_whole`
has 20% bad windows. `severe_loss_with_jitter` became worse (0.7 to 2 or 3% bad windows), and fails on about one seed in six.
