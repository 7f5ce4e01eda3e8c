# Rate control on callers' links

Figures are simulated unless marked. "Breaches" are seeds of a scorecard family, of 200, that break a promise.

**Problem.** One controller served trunks and callers. On a 150 kbit/s link with 5% loss it delivered 3% of the audio. Repair
built a queue, the peer saw silence, and recovery then sent 54 kbit/s through the standbys, which no controller counted. The
state was self-sustaining: the same link without loss delivered 75%, or 100% if the limit began after the call.

## Options

Audio on time over 36 links of 125 to 210 kbit/s, from the prototype in `experiments/rate_control.patch`:

| Option | Audio on time | Verdict |
|---|---|---|
| The shared controller | 57% | |
| No copies above 35 ms of queue | 71% | Too little |
| Also no copies through standbys at all | 88% | Removes failover copies |
| A new controller alone | 82% | Standby traffic still fills the link |
| A new controller with one rate for all of a caller's links | 95.5% | **Chosen** |
| The same controller on trunks | | Failed six bundled scenarios: siblings take shared loss for path loss |

## From the prototype to the product

Breaches on the tuning seeds, 1 to 200:

| Version | thin_access | access_fall | mobile_failover | competing_flows | cellular |
|---|---|---|---|---|---|
| Shared controller | 24 | 24 | 25 | 2 | 8 |
| The prototype's law: a continuous ramp after each hold | 23 | 42 | 27 | 14 | |
| Pulses in place of the ramp, spread frames, a floor for audio | 8 | 9 | 6 | 0 | 0 |
| With the changes below | 2 | 2 | 0 | 0 | 0 |
| Final, of 400 new seeds from 5001 | 1 | 12 | 0 | 1 | 0 |

The ramp was worse than what it replaced because each failed probe left 80 to 130 ms of queue, on both callers' links. A pulse
ends before its result is known, so its queue is bounded whatever the round trip.

| Change | Own gain |
|---|---|
| Video waits as soon as acknowledgements are late | access_fall bad windows 3.8% to 2.4% |
| A pulse proves its rate less an allowance for jitter | access_fall breaches 6 to 2, thin_access 4 to 2 |
| Loss fails a pulse only two standard deviations above the usual loss | At 15% random loss the capacity no longer ratchets down to 82 kbit/s |
| A standing queue at a low rate is taken for other traffic | competing_flows video 82% to 94% of its share |
| That allowance is capped at 110 ms unless the evidence is certain | Removed runaway queues on thin links, which the previous change had introduced |
| Messages expire by the base round trip, which follows a longer path | Not measured alone |
| Standby links' samples are ignored | Not measured alone; they are too sparse to give a rate |

| The egress clears the duplicate bit, so a duplicate that arrives first is repaired | Audio on time 97.4% to 100% at 9% access loss behind a long trunk |
| A link below the audio rate slows down while a queue stands | 60 kbit/s: 32–62% to 66% on time; 75 kbit/s: 71–83% to 91% |
| Loss over 25% needs a second test to count as random | `policed_mobile_access` bad windows 5.9% to 2.6% |
| A minimum size of pulses, and a bound on what standbys take from the primary | Each ended a state in which one flow stayed silent after its link had recovered |

No gain, and removed: batching audio while feedback is late, telling a fall from a crash by the last acknowledgement's delay, repeats during an outage on narrow links, a lower rate after a drain, and throttling audio before any feedback
shows the capacity.

Ten of the twelve remaining breaches of access_fall are gaps of 1.0 to 1.3 s. In the traced cases the first acknowledgement that shows the fall waits
in the full queue of the other direction. Only pausing audio on suspicion would drain the queue sooner, and that would interrupt a direction that may be intact.

## The onset of a deep fall

Traces of the bottleneck show one cause for the gaps of access_fall and the bad windows of packet_queue's access cases. Two or three
frames leave before an acknowledgement is late, which at 170 kbit/s is 450 ms of queue. The first signal comes after 600 ms, and
until then audio and probes use about two thirds of the link. One full datagram takes longer than the silence that marks a relay as down, so
some callers add 4 kB of replay through a standby.

Tuning: the cases up to 0.7 Mbit/s of seeds 5001 to 5401, which are 239 and 131. Counts that differ by two or three are noise.

| Option, alone | access_fall: gaps over 1 s | Bad windows, % | packet_queue: bad windows, % |
|---|---|---|---|
| None | 10 | 4.67 | 6.51 |
| Video waits 20 ms after the round trip, not 30 | 8 | 4.09 | 6.13 |
| The same without the allowance for jitter | 7 | 3.89 | 5.45 |
| 10 ms | 7 | 3.69 | 5.28 |
| A: 10 ms, but pacing starts only at the former bound | 7 | 3.84 | 5.62 |
| The same with 0 ms | 7 | 3.70 | 5.39 |
| Every frame paced at 1.3 times the mean rate | 7 | 4.21 | 5.91 |
| B: a wide link's relay is down after 90 ms of silence, not 62 | 7 | 4.65 | 6.54 |
| B with a third of the standby probes | 7 | 4.64 | 6.59 |
| C: audio resumes at 180 ms of predicted queue, not 80 | 8 | 4.67 | 6.53 |
| Audio yields at 250 ms of predicted queue | 10 | 4.83 | 6.62 |
| The drain keeps 30% of the capacity, not 10% | 10 | 4.65 | 6.48 |
| Messages expire earlier by the predicted queue | 7 | 4.84 | 6.57 |
| A peer that is heard is suspected later | 10 | 4.64 | 6.46 |
| Any peer is suspected 100 ms later | 8 | 4.56 | 6.42 |
| Copies and repeats stop as soon as video waits | 10 | 4.56 | 6.32 |

D, audio in batches of 60 ms behind 200 ms of queue, was measured only in combinations, where it took the gaps from 7 to 4 and from 5 to 0.
In combinations, A has no allowance for jitter either.

Failures:
- The best combination (0 gaps, 3.51%, 4.79%) paces after every wait. It paces 20 to 59% of the video of clean links, and cellular's
  video falls from 95.7% to 85.7%.
- With B's 90 ms counted back from the start of the outage, mobile_failover's bad windows doubled to 0.49%. Counted from the present, they did not.
- Lifting A while the link is paced, or once 70 ms of video waits, took a fall to 0.7 Mbit/s from 7% to about 30% of bad windows,
  probably by releasing the backlog into the new queue.

New seeds: 1,200 from 12001 for the first two families (packet_queue's access cases only), and 400 from 9001 for the others.

| Version | access_fall: breaches | Bad windows, % | packet_queue: breaches | Bad windows, % | cellular: video, % | competing_flows: video, % |
|---|---|---|---|---|---|---|
| **Unchanged** | 23 | 2.71 | 10 | 4.02 | 95.3 | 94.0 |
| B, C and D | 21 | 2.86 | 9 | 4.10 | 95.3 | 94.0 |
| A to D | 11 | 2.23 | 2 | 3.53 | 94.4 | 91.9 |
| The same, with A only while unpaced | 17 | 2.65 | 4 | 3.91 | 94.8 | 93.2 |
| The same, with A only after 20 s without a limit | 13 | 2.29 | 3 | 3.56 | 94.6 | 92.1 |

None was adopted. Without A there is no gain beyond noise. A to D, kept in `experiments/access_fall_onset.patch`, just meets access_fall's 1%,
but costs video elsewhere and fails `VideoSharesALongQueueWithTcp`, with 95.2% of the audio against 98%; that failure was not traced. No option
brings packet_queue's access cases to 3%.

## A byte window, and what else a fall needs

Packet traces of the worst flows showed four causes beside the first frames:
- A delayed acknowledgement of data from before the fall reopened the time bound, and released the whole backlog of video.
- After a stall whose queue had drained without a signal, the backlog left at up to 3.5 times the mean rate, and built a second, longer queue.
- Acknowledgements waited behind the peer's video, so the primary was suspected, and 2 to 5 kB of replay joined the queue.
- Audio that was certain to be late used 60% of the link for 700 ms.

Tuning used shortened scenarios from seed 1: 120 to 200 cases up to 0.7 Mbit/s of each family, and 60 *deep* cases (under 0.3 Mbit/s, over 400 ms of queue,
two layers or more), which are 4.3% of access_fall. Each row compares two runs on the same cases; the bases differ between rows. Differences under 0.2 are noise.

| Change | access_fall: bad windows, % | packet_queue: bad windows, % | Other effects | Kept |
|---|---|---|---|---|
| No credit for copies while feedback is overdue | 4.22 to 3.85 | 5.83 to 5.54 | Harms links with outages, which are exempt | Yes |
| Suspicion 300 ms later | 3.85 to 3.69 | 5.54 to 5.33 | Would delay every failover | Only while full datagrams arrive |
| Frames leave only just after an acknowledgement | 4.22 to 3.54 | 5.83 to 4.88 | Late acknowledgements release bursts | No |
| A time bound of 10 ms after the round trip | 3.47 to 2.55 | 4.71 to 4.29 | competing_flows: 3 breaches of 60, from 0 | No |
| A byte window of the mean rate for a round trip and 15 ms | 3.47 to 2.63 | 4.71 to 4.07 | tiny_cell 3.0 to 1.3; cellular video 94.7 to 92.6 | **Yes** |
| The same with 30 ms, against 15 | 2.52 to 2.99 | 4.44 to 4.85 | | No |
| The window spares video0 and repair | 2.81 to 2.80 | 4.28 to 4.42 | cellular video 94.8 to 95.3 | Yes |
| Held video waits for the next audio packet | 2.80 to 3.07 | 4.35 to 4.63 | No further kernel message | For deferrable video, as on a loaded relay |
| The time bound follows the round trip's minimum over 1 s, not 300 ms | 3.58 to 3.47 | 4.77 to 4.71 | One estimator fewer | Yes |
| Audio in batches of 40 to 140 ms during a stall | Worse in deep cases | 5.21 to 4.88–5.84 | | No |
| A copy of audio in the next datagram early in a stall | 2.79 to 3.02 | 4.28 to 4.16 | | No |

| Change | Own gain |
|---|---|
| Messages expire by the predicted queue | Deep cases with a gap over 1 s: 9 to 8 |
| With that, audio pauses when feedback is a deadline late | 8 to 3. Alone, 10 to 7. Falls of one direction are no worse. A pause that outlasted the first signal tripled tiny_cell's bad windows. |
| The backlog of a stall does not suspend the window | A fall to 0.7 Mbit/s behind 400 ms: bad windows from 7–11% to 4.2% |
| Lasting slow growth limits an unlimited link | Falls to about the send rate were taken for other traffic: bad windows 2.22 to 1.32, settled 0.42 to 0. Costs competing_flows 2.4 points of video. |
| Audio with its copies counts as sending little | The start of TCP behind 110 to 220 ms of queue no longer throttles audio: worst flow 76% to 99.7%, video 79% to 83% |
| Audio in its own datagram where a full one takes 0.8 ms | Median excess latency at 5 Mbit/s from 4.6 to 0.9 ms |

Result on new seeds, from 910001:

| Scenarios | Before | After |
|---|---|---|
| access_fall, 1,000 | Not run; 7 breaches and 3.21% of bad windows on 200 from seed 3001 | 4 breaches, 2.26% of bad windows |
| packet_queue's access cases, 100 | No breach, 4.22% | 1 breach, 3.44% |
| cellular, 60: video | 96.6% | 95.9% (up to 4 points less on tuning seeds) |
| competing_flows, 60: video | 94.2% | 90.6% |

A packet queue holds ten full datagrams or more, which at 0.2 Mbit/s is 600 ms. Two frames fill it, and both leave before any acknowledgement
can be missing. Only less video in flight on every healthy link would avoid those bad windows, so no option came near the goal level, and packet_queue's access cases stay above 3%.

An onset of 80 ms of jitter still sets a false limit, and the top layer keeps 60 to 70% of its frames. Ignoring or withdrawing signals below 85 ms
gives 91 to 98%, but also ignores moderate falls: bad windows rose by a tenth in both families, and at 60 ms from 6.7 to 12.3% in the fall to 0.7 Mbit/s.

## Links that barely hold audio

The traced breaches of thin_access are lossy links under 0.17 Mbit/s, 5.8% of the family. On 80 of them, where 0.48% of the audio was missed:

| Change | Missed audio, points |
|---|---|
| No partial copies where one retransmission fits | −0.04 |
| Gaps are reported at once, not with the next audio packet | −0.04 |
| One prompt copy of a retransmission | −0.03 |
| All of them, as built | −0.15; breaches from 14 to 10, where noise alone gives 9 to 14 |
| Retransmissions before originals; fewer pulses; copies within 83 or 90% of the rate | None beyond noise. Fewer pulses delayed the return of video by up to 8 s. |
| Repeats at a timeout | +0.05 |

That leaves about 0.7% of thin_access in breach, so some ranges of 200 seeds exceed 1%.

## Copies on narrow links

Seeds 1 to 1000 of thin_access had 17 breaches, all on lossy links. Most belong to three groups:

| Links | Cause |
|---|---|
| 0.24 to 0.34 Mbit/s, 7 to 12% loss, 35 to 42 ms of delay | The first change above applied to every narrow link. Where the requested copies did not all fit and one retransmission did, the link sent no copy, although one fitted. Inferred from the rule, and confirmed by changing it. |
| Under 0.15 Mbit/s, 1 to 3% loss, a long path | About one round is left. Retransmissions leave with little slack or expire, and copies fit for half of the packets at most. |
| Up to 0.2 Mbit/s, bursts of 18 to 25 ms | In two traces, a false failover sends audio through a standby and overflows the queue. The capacity is then measured below the audio rate, and stays there for 3 to 6 s. |

Tuning used the 459 lossy, slow cases of seeds 1001 to 4000. Counts that differ by three or four are noise.

| Option | Breaches | Bad windows, % |
|---|---|---|
| None | 21 | 1.67 |
| A: only a link that holds the audio less than twice omits its copies | 12 | 0.82 |
| **A and B: it does so only with 25 ms of slack beyond the round (chosen)** | 6 | 0.56 |
| A and C: such a link paces 15% faster | 9 | 0.71 |
| A, B and C | 5 | 0.61 |
| The same with 45 ms | 10 | 0.59 |
| A, C and no capacity below the audio rate for 1.5 s after a replay | 12 | 0.68 |

On 111 of the worst cases under 0.21 Mbit/s, where A has 26 breaches, these gave 22 to 29: a replay of at most 1,500 bytes, a larger
lead of audio over the pacer, a higher minimum capacity, and no copy of a retransmission that has a round left. A with 7% faster pacing gave 19.

| thin_access, seeds | Breaches, before and after | Bad windows, % | Worst flow, % |
|---|---|---|---|
| 1 to 1000 (used for tuning) | 17, 10 | 0.46, 0.26 | 89.0, 90.6 |
| 1,000 from 870001 | 7, 2 | 0.30, 0.08 | 95.8, 93.8 |
| 1,000 from 880001 | 5, 5 | 0.21, 0.12 | 96.4, 96.4 |
| 1,000 from 890001 | 6, 4 | 0.28, 0.14 | 95.8, 94.8 |

On new seeds the bad windows halve, but the breaches do not: 18 to 11, which is within noise. One of their 15 ranges of 200 seeds has three
breaches, both before and after, and seeds 201 to 400 still have three. The second and third groups remain.
access_fall, mobile_failover, cellular and competing_flows (60 seeds each from 870001) have no breach either way; their bad windows
differ by at most 0.03 points and their video by 0.11.

## Removing each rule

Each of 46 rules was switched off alone, on about 250 scenarios: five families, links below the audio rate, heavy loss and a policer.
Those against other traffic also ran beside TCP in a long queue. The samples resolve only large effects.

| Verdict | Rules |
|---|---|
| Deleted, at no measurable cost | The rate of a TCP flow as a bound (TCP's share 95% to 93%); a longer queue for an underused link; yielding copies as a signal; the memory of a lifted limit; the withdrawal of a signal that jitter explains; two pulse rules for other traffic; the delay carried between pulses; copies that yield on a lossless link; a lead for audio that follows the rate |
| Needed beside TCP | Pulses that allow for a fair share (video 75% to 26% without); no backoff while sending only audio (bad windows 1.9 to 4.4) |
| Needed behind a policer | Small datagrams (2.5 to 7.6); the second loss test (2.5 to 6.1) |
| Needed on thin links | The lower rate while a queue stands, the charge for standbys and the distrust of the smallest pulse (4 to 5 points of audio each below the audio rate); copies that yield to a queue and the base delay of the handshake (0.17 points each) |
| Needed under outages | Repeats until acknowledged (1.5 to 2.8); immediate acknowledgements (2.5) |
| Kept, with small effects | The others. Five of them together cost thin links 0.8 points of bad windows. |

## Copies or parity

Audio on time with 5% loss on both callers' links and no time for a retransmission:

| Link, kbit/s | No repair | A copy for the share of packets that fits | Parity in the same bytes |
|---|---|---|---|
| 110 | 89.5% | 78.0% | 78.4% |
| 125 | 90.3% | 93.0% | 92.4% |
| 150 | 90.3% | 96.9% | 97.0% |

Parity gained nothing, so copies stay. Both did harm at 110 kbit/s by keeping a queue. Copies now yield to a queue, and the base
delay is anchored at the handshake, which together gave 87.6% there: still below no repair.

## TLS

Behind a kernel token bucket that falls from 20 to 0.5 Mbit/s (real processes, `tests/sdk/kernel_queue_test.cc`), two of five runs
lost 8 to 12% of the audio. The cause was redialling during the queue, not the controller. With that fixed, eight of eight runs
deliver all audio and lowest-layer video from 1.5 s after the fall. The test has no propagation delay.

With 40 ms of round trip and a fall to 200 kbit/s (`tests/independent/run.py thin_links_over_tls`), calls collapsed for good, at 29% of the audio:
each timeout of TCP caused a failover, and each new link started without a limit. A stall now sets an audio-only limit, which the
next primary inherits. That gives 79%. Waiting 1.2 s before
any redial gave 84 to 97% from 5 s after the fall, against 72 to 81%, but was dropped: it would delay the recovery from a dead stream beyond 1 s.

## A draining queue was taken for a timeout of TCP

`KernelQueueTest` over TLS failed 10 of 48 runs, with whole audio and 55% of video0. The rule for TCP's timeouts looked only at the age of the
oldest unacknowledged datagram. A long queue passed that age while acknowledgements kept arriving, so a measured 400 kbit/s was replaced by 130.

| Change | Failed runs, real processes |
|---|---|
| Probe sooner after the rule fires (a wrong guess) | 21 of 96 |
| Count the stall from the last feedback (chosen) | 0 of 96 |

## Measurements and window rules before release 0.3.0

An acknowledgement reports each datagram's arrival time. `DeliveryHistory` derives these values from them:

| Value | Definition |
|---|---|
| Standing delay | The minimum queue delay of about 90 ms. Jitter, stalls and batches do not raise it. |
| Sustained rate | The highest rate that the link has certainly carried. |
| Throughput | The delivery rate while a queue stands. |
| Link rate | The arrival rate of datagrams that were sent together. Large frames are paced at it. |
| Own share | The weight of the datagrams' sizes in a fit of their arrival intervals: the call's share of the bottleneck. |

- A link that stalls repeatedly bounds its window by the rate in use, and repeats nothing at a timeout unless it also loses datagrams. Delay in the other direction widens that window.
- When acknowledgements are 45 ms late, redundancy stops.
- When they are over half a deadline late on any other link, audio waits too, and is dropped if it would be late.
- A link near the audio's rate sends several audio packets per datagram. If audio still does not fit, the sender drops the excess.
- The primary relay keeps sending audio to a caller that has been silent for up to 4 s, since only the uplink may have failed.
- The recovery budget falls behind a long queue, so that a failover does not add to it.
