# Recognising a shared queue

The mechanism described here was later replaced; see [region-pair-controller.md](region-pair-controller.md).

**Problem.** Audio was shed although all of it fitted the link. All figures are simulated. "Short queue" is
`tests/independent/reproductions/crash_behind_bottleneck.toml` without its kill, and "crash" is the same with it.

**Wrong guess.** That thin trunks underestimate their share and shed audio too early. Traces of each trunk showed that
the audio really failed to arrive, because other trunks kept the queue full. There were three causes:

1. A queue of 30 ms overflows below the delay thresholds plus the noise margin, so probes kept growing into it.
2. In overload, some trunks accepted the full queue as the path's delay and 35% loss as random. They then sent up to five
   times their audio in repair and padding, while the others backed off to 90 kbit/s.
3. In shared_bottleneck no trunk shed audio at all. Copies of established audio filled the pacing rate, and new audio
   expired in the send queue.

## Options

Failing seeds of 16, with the mean of the worst flow's audio. Overload is seeds 113 to 128.

| Change | Short queue | Crash | Overload |
|---|---|---|---|
| None | 13, 87.2% | 16, 85.8% | 4 |
| A: scale thresholds to the delay at which loss begins | 1, 99.1% | 7, 94.8% | |
| B: loss that favours large datagrams confirms a queue | 11, 92.3% | 15, 85.7% | |
| C: test delay with loss for 4 s (dropped) | 11, 90.4% | 13, 88.6% | 2, together with A |
| A and B | 0, 99.9% | 10, 95.8% | 0 |
| A and B, with audio protected twice as long (dropped) | 0, 99.9% | 10, 97.8% | |

Longer protection gained nothing once unlimited trunks learned the queue's length too (25 against 26 of 48 crash seeds).
Treating a probe that starts in a queue as suspect changed nothing.

| Further change | Before | After |
|---|---|---|
| New audio precedes copies of established audio | shared_bottleneck: 9 of 16 fail, 88.9% | 0, 99.2% |
| Suspicion on a congested link is delayed by 200 ms, not 300 | crash: 25 of 48 fail | 10 |
| Callers on a congested path search after 280 ms, not 400 (dropped) | crash: 10 of 48 fail | 11 |

B first had false positives, since losses are reported later than deliveries. On a path that gains 50 ms and 12% loss with
four calls, it lost video on 12 of 32 seeds at two standard deviations, on 3 at three, and on none when the bias also had to
last 150 ms.

## Result and cost

On seeds not used above, overload fails 0 of 32, the short queue 0 of 32, and the crash 7 of 48, at 97.3% or more.
Overload's seeds 101 to 148 went from 5 failures to none.

A costs audio in capacity_fall: the mean falls from 99.987% to 99.968%, and 2 of 16 seeds exceed 1% bad windows, against
none before. B alone leaves that scenario unchanged. In audio_overload, the worst flow falls from 34% to 28%.
long_queue, tiny_cell and deep_queue are unchanged.

Calling `update_queue_length` only while `has_size_bias` holds removes the bad windows of capacity_fall's seeds 5 and 19,
keeps the short queue at 0 failures of 16, and leaves the crash at 5 of 16. It has not been run on more seeds. Exempting
audio-only trunks from A changed nothing.

## Learning a queue's length only from size-biased loss

Random loss during a probe was taken for a short queue. With that removed, capacity_fall fails on 2 of seeds 1 to 48 (3 and
48), against 2 of 16 before; overload on 0 of 48; and shared_bottleneck on 1 of 12, against 0 of 16. It was kept, though
samples this small do not establish the gain.

## Later

The ratio test of this file needed delay as well, and so missed queues shorter than 22 ms and policers. `SizeBias` replaced it,
and `QueueLengthEstimator` keeps change A. See [congestion-control.md](congestion-control.md#second-design-audio-outside-the-budget).
