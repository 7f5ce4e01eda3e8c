# K91: Video calls behind one link did not shed

## Found by

A model-run test of the media path.

## How it showed

Eight calls behind 5 Mbit/s kept sending video, and the worst flow had 32 to 62% of its audio
(`media/shared_access_link.py`). A relay host's narrowed link did the same (`media/relay_host_link_cap.py`).

## Cause

Confirmed in simulation, once the lab's encoders could follow the target: one sender's slowdown does not change a shared
queue's loss, so each learned up to 45% as random loss and added repair. A pulse adds no delay to a queue that is
already full, so each pulse passed. One traced caller sent 4.4 Mbit/s at 78% loss for good.

## Fix

`SharedLinkLimiter` needs no test of its own sending. Its limit falls to 80% of the throughput while the loss is 5
points above the link's loss without a queue and a queue stands, or above 35% in any case, and grows otherwise. It
bounds only video and pulses, never audio or its copies.

## Tests

`SharedAccessLinkTest` fails without the fix, with worst flows of 80 and 86%. Both original cases pass, with worst flows
of 99.3 and 99.5%; an earlier version of the fix had 97.5% in the second.

On 60 new simulated links (2 to 16 calls, 0.2 to 1.3 Mbit/s a call, queues of 0 to 200 ms, 0 to 8% loss), links with a
flow under 98% fell from 21 to 5, and bad windows from 5.6 to 1.1%. Complete frames of video0 rose from 65 to 77%. The
remaining five are K161.

## Cost

On 80 new seeds of each of the six scorecard families with access links, breaches (1) and bad windows (0.75%) are the
same. Video beside TCP fell from 91.3 to 90.1% of what fits. Random loss above 35% now sheds video.

## What failed

A first limit at 20% without a queue shed video at 30% of random loss, which `UncongestedLinkTest` forbids. Also pacing
audio copies to the limit, or capping the learned random loss, gave no gain beyond noise (5 against 6 breaches of 100),
and one more breach in `mobile_failover`. A threshold of 4 points cost 4 points of video beside TCP.

## Test of the fix

A model-run test found that 15% of random loss with 20 ms more delay stopped video on an uncapped link for 7 to 11 s,
since any added delay counted as a queue. A first limit below 22% loss now needs a queue whose lowest delay has risen
twice, and three times the jitter is ignored. That case has gaps under 150 ms again, and
`AccessLinkTest.VideoSurvivesRandomLossThatBeginsWithALongerPath` covers it. Taking the controller's own delay signal as
the proof failed on capped links, where key frames raise it.

A second test reached the same state through 1 s of 60% loss, or two steps of the delay, and had no video for 20 s. A
limit is now withdrawn if three reductions leave a loss under 22% in place, and stays above 64% of the throughput. The
longest gaps of video in those cases are 5.1 and 1.2 s; before the limiter, the first had 1.3 s. After 2 s of 70% loss,
video still returns in 3.3 s, against 1.2 s.

With these changes, `media/relay_host_link_cap.py` failed one of four runs, with a worst flow of 94.1%. The others had at
least 99.6%. That was not traced. Three runs without the withdrawal passed, which is too few to blame or to clear it.

## Video after a burst of loss (partly repaired)

The limit kept falling during a burst of random loss, and regrew from about the audio rate. If heavy loss without a
queue persists below the rate that arrived at its onset, its end now restores that rate, and up to 2 s of it count
towards the growth. `SharedLinkLimiterTest.EndOfALossBurstRestoresTheRateThatArrivedAtItsOnset` covers it.

In the 10 s after 24 simulated bursts (50 to 90% for 1 to 4 s), complete video0 rose from 61 to 70%; ec7ab6e has 85%.
On 24 shared links with policers and short queues, audio was 99.65 against 99.60%, and bad windows 4.7 against 4.0%.
Withdrawing the limit altogether gave 82% of video, but those links overflowed again and again, and had 97.8% of audio.
`video_returns_slowly_after_heavy_loss` is the expected failure.

## What remains

With the second fix of K161, `media/relay_host_link_cap.py` passed six of six runs, with worst flows of at least 98.8%.
Behind a queue of 8 packets, the first 5 s still left single flows 87 and 92% in two real runs;
`video_calls_share_a_short_packet_queue` is the expected failure.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Up to six calls behind the kernel's token bucket and packet queues kept over 99% of their audio after the first 5 s;
  behind a queue of 8 packets the first 5 s had as little as 90%. The test kernel had no active queue management. Video
  survives plain 15% loss, but stopped for 7 to 11 s when the path also grew by 20 ms, which was then fixed. It still
  stopped for 18 s or more if that loss began with a second of 60% or the delay rose twice, and for 3 to 4 s after 2 s
  of 70% loss; the release has neither.
- Loss with one rise of the delay keeps video. Two rises stopped it for 12 s, and pass after the last repair. After a
  handover with 60% loss, one flow of eight still had no video for 5 s.
- Reran both original cases once, with worst flows of 98.6 and 99.7%. The handover with loss passes too, with video gaps
  of up to 5.1 s.
