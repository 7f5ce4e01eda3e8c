# K161: Many video calls behind one long queue lose audio (partly fixed)

## Found by

A model-run simulation of the fix of K91.

## How it showed

Eight or sixteen calls kept a queue of 100 to 200 ms full, and single flows had 50 to 90% of their audio. All figures
are simulated.

## Cause

Small datagrams pass a full queue without loss, so a call that had shed its video raised its limit to megabits, and
overloaded the link again. Calls forgot the standing queue after 10 s. And a call that saw the others' queue grow
lowered its capacity below its own audio, where it stayed, since no pulse runs behind a long queue.

## Fix

Behind a queue of 60 ms the limit grows slowly, and hardly beyond twice the send rate. The limiter remembers the base
delay for 15 to 30 s. A link that recently had a limit well above its audio goes below it only behind 280 ms of queue,
and returns if the queue outlasts that by 2.5 s.

## Tests

`SharedLinkLimiterTest` and `AccessRateControllerTest.QueueOfOtherTrafficDoesNotKeepTheRateBelowTheAudio`. On 40 new
links (4 to 16 calls, 0.2 to 0.7 Mbit/s a call, 50 to 200 ms), links with a flow under 70% fell from at least four to
one, but those under 98% only from 9 to 8, and bad windows from 4.1 to 3.7%. `many_video_calls_share_a_long_queue` is
the expected failure.

## Cost

On a link of 60 to 75 kbit/s, below its audio, 4 of 24 runs lost another 2 to 8 points of audio.

## What failed

A stricter limiter halved the breaches of 24 other links, but stopped video after handovers with random loss (see K91).
Applying the 280 ms to every link cost links below their audio rate about 12 points. Tolerating 2 points of loss in
place of 5 gained nothing.

## Second fix

A trace showed two more causes. A pulse adds no delay to a queue that is full, and 10 points of loss are within its
noise. So every pulse passed, and one call raised its capacity from 0.3 to 3.3 Mbit/s in 3 s, on a link of 3 Mbit/s for
six. And calls still stayed below their audio behind the others' queue.

No pulse now probes beyond audio and its first copy while a queue of 60 ms stands that has grown by 30 ms in a quarter
second within the last 4 s. The detector of K173 restores the audio's rate. `SharedLongQueueTest` fails without the
first. On 40 simulated links (4 to 16 calls, 0.21 to 0.7 Mbit/s a call, 20 to 300 ms, 0 to 8% loss), which also served
for tuning:

| | Links with a settled flow under 98% | Worst settled flow | Bad windows | Complete video0 |
|---|---|---|---|---|
| Before | 11 | 34.3% | 5.6% | 42% |
| The detector | 8 | 79.3% | 4.3% | 42% |
| Both | 4 | 95.9% | 1.5% | 48% |

The four have at most 250 kbit/s a call. The cost: fitting video beside TCP fell from 92.1 to 90.0% on 30 seeds.

Without the condition on growth, bad windows were 0.6%, but video beside TCP fell to 83%. Stopping pulses near the
queue's highest delay gave 1.2% and 66%. Stopping them behind any 100 ms failed `VideoSharesALongQueueWithTcp`.
Bounding copies by the shared limit took bad windows only from 3.8 to 3.1%.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Six real video calls behind a queue of 200 ms kept at least 99.6% of their audio. In simulation, links at or below the
  audio rate with a queue of 500 ms had gaps of 9 to 20 s, against 4 s in the release; the cause was not traced.
- Four or five calls behind shared links with queues of 250 and 500 ms kept all audio. So did ec7ab6e, so these cases
  show only that there is no regression in them.
- Simulated 100 links beside TCP and four shared links. Beside downloads, it showed K207.

## Pulses and redundancy behind a shared queue (tried, not landed)

Simulated, on `many_video_calls_share_a_long_queue` with 6 seeds. A log showed that pulses succeed at the other calls' cost (113 to 890 kbit/s in 1.2 s), and that the queue then stops the redundancy of audio, but not video.

| Variant | Audio, % | Bad windows, %: all; from 4 s on |
|---|---|---|
| Unchanged | 98.2 | 34 |
| A: behind other traffic, redundancy keeps 10 times the random loss | 98.3 | 31 |
| B: a pulse fails if it meets 30 ms of queue | 98.3 | 32 |
| C: a queue that has responded is tested from 60 ms | 98.3 | 34 |
| A and B | 99.1 | 18; 1.8 |
| A, B and C | 99.2 | 18; 0.8 |
| The same, with B only behind a queue that has responded | 97.6 | 37; 20 |

The bad windows that remain are at the fall. B lowered the fitting video of `competing_flows` from 96 to 90%, and A the audio of K834's scenario from 63 to 58%.
Left to try: A only for calls with video, and B relative to the queue that stood before the pulse.

## Overflow that is learnt as random loss (tried, not landed)

Simulated. With 8 calls, 200 kbit/s each, 100 ms of queue and 6% of loss, a log showed the cause: at the fall all tests fail, and the links learn 20 to 35% as random loss. One call then sends 3 Mbit/s into the link of 1.6 without a signal.

| Variant, 10 or 12 seeds | That link's audio, % | Video0 after a handover to a longer path with 12% of loss, % |
|---|---|---|
| Unchanged | 90.8 | 74 |
| Behind a recent queue of other traffic, random loss is at most the loss without a queue, and 2 points | 93.7 | 60 |
| That, only if the queue has drained and returned within 10 s | 91.4 | 73 |
| Random loss is learnt eight times faster while that queue is drained | 91.2 | 74 |

The first variant takes the longer path for a queue, and the others come too late. No pulses behind 15 ms of such a queue gained 0.4 to 1.9 points more, but would keep video from returning beside a lasting download.
Keeping redundancy while only the other direction has a queue gained nothing. `video_calls_share_a_short_packet_queue` now fails on 4 of 27 seeds, and starts with one of those.
