# K207: behind standing queues, timely audio became unprovable

Found by a model-run test of K161's fix. Video calls beside one download on each caller's link of 0.4 Mbit/s had 99.4% of their audio
for 11 s, and then 64 to 69%. The missing packets arrived in time and were discarded. Release 0.2.0 had 91%.

## Cause

A caller's clock samples expire after 10 to 20 s. Those taken behind a queue of 150 ms are as much wider, so the proof paid for each queue twice.
Before K161's fix, pulses made TCP back off now and then, which probably let a fast sample through.

## Fix

Earlier samples do not expire while the primary's round trip exceeds the known interval by 80 ms. They stay true, since drift widens them. For two minutes
after the notice of a step they expire as before, because a queue could hide that step.

## Test

`StandingQueue.TimelyAudioStaysProvableBesideLongDownloads` has 67% without the fix. Simulated, on 4 to 8 seeds:

| Seconds into the run | 0.2.0 | Now |
|---|---|---|
| 16 to 28 | 90.6% | 99.7% |
| 100 to 150 | 86.0% | 98.7% |
| 300 to 390 | 84.7% | 90.9% |

## Cost

If a relay's bound was false, a caller behind a queue keeps it for minutes in place of 20 s.

## What remains

Drift uses up the gain after a few minutes (`long_downloads_outlast_the_clock_samples.toml`).

## What failed

Pulses beside other traffic restored 90%, but lost up to 37% of the audio in K161's own test.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- Found late packets of up to 432 ms after an announced step of 100 ms, because the held samples outlasted the step. The
  notice now discards them (`CallClockQueueTest`).

That case then had no late packet at +100 or -100 ms (one real run each). Such a call now loses almost all audio for the 20 to 30 s of
wide intervals, where 0.2.0 lost a part.
