# K1060: a link just below the audio's rate kept a queue that made its audio late

All figures are simulated. **Found by** a model-run comparison with 0.3.0, as a cost of the change for [K734](K734-messages-displace-audio.md).

**Causes,** from a log of each link's decisions.

1. That change tolerated 100 ms of queue on every path. Two such links and their batches exceed what a long path leaves.
2. The base delay forgot a queue that had stood for 5 to 10 s, so the link stopped draining it. 0.3.0 has this too.
3. A queue that neither grows nor drains has no known source, and so counted as none.

**Fix,** which the later sections narrow and partly undo. The tolerated queue is 70% of the audio's slack beyond 150 ms, between 20 and 100 ms. The standing delay counts beside the predicted one.
While audio alone has its own queue, the base delay is kept for 30 s. Below the audio's rate, the packets that the queue would make late are dropped first.

| Links, with random queues, delays and loss, 8 seeds: audio, %; mean of the longest gaps, s | 0.3.0 | Before | After |
|---|---|---|---|
| 55 kbit/s | 29.2; 5.7 | 29.6; 5.5 | 34.8; 3.8 |
| 64 kbit/s | 62.2; 4.0 | 57.9; 4.0 | 64.8; 1.9 |
| 70 kbit/s | 74.8; 1.8 | 71.8; 1.7 | 79.3; 0.9 |
| 76 kbit/s | 78.6; 1.3 | 68.8; 3.4 | 81.7; 0.5 |
| 82 kbit/s | 94.6; 0.8 | 96.0; 0.4 | 95.8; 0.6 |
| 88 kbit/s | 95.1; 0.6 | 95.8; 0.4 | 95.2; 0.7 |
| 100 kbit/s | 98.2; 0.6 | 98.5; 0.5 | 98.3; 0.6 |

Those seeds served for tuning. On 12 new ones, the form before the last adjustment gained 11.6, 3.7, 2.4, 2.9, 0.7, 0.3 and 0.0 points over 0.3.0.
Alone, the slack gave 79.8% at 76 kbit/s, the standing delay 6.5 points at 55, and the base delay 3.4 points there.

**Test.** `LossyAccessLink.LinkJustBelowTheAudioRateKeepsNoQueueThatMakesAudioLate`. Its scenario has 31% without the fix and 69% with it; the bound is 55.

**Cost.** Links of 82 to 100 kbit/s lose 0.2 to 0.6 of the points that they had gained over 0.3.0.

**What failed.** Binding audio to the pacer lost up to 14 points. Dropping late audio on links above its rate lost 2 points of K912's case.
Batching behind a queue of unknown source gained 5 points in the test's scenario and nothing elsewhere.

**Open.** `fall_to_the_audio_rate_on_a_long_path` has gaps of 3.7 s, and 3.9 s on 0.3.0. Datagrams of one size do not show whose queue they are in, so the link waits for 220 ms of it. By then the call has started a recovery.

## A regression of that fix

A model-run sweep found `shared_clock_step_behind_standing_queues` at 99.0%, and one seed of 12 under its limit. A download's queue on 400 kbit/s is sometimes taken for the link's own, which then measures about the audio's rate, and all three new rules dropped audio.
They now need a capacity under 90% of that rate. The scenario has 99.15% on 24 seeds, none under its limit; 0.3.0 has 99.17%, and the code before this fix 99.34%.
On 12 new seeds, links of 55 to 76 kbit/s keep 7.0, 4.5, 3.0 and 3.8 points over 0.3.0, and those of 82 to 100 kbit/s are within 0.3 points of it.
Asking for no suspicion of other traffic gained nothing, because there was none. The difference is too small for a test of its own.

## A second regression, and what was undone

A model-run test on real processes raised the delay of links of 100 kbit/s by 50 ms, and got 86 to 91% of audio for 30 to 40 s, against 98 to 100% before the fix. The longer path counted as an own queue, so its old base delay was kept.
**The longer memory of the base delay and the rule for the standing delay are undone,** so causes 2 and 3 are open again. The tolerance by slack and the dropping of late packets remain.

`LossyAccessLink.LongerPathOfANarrowLinkCostsNoLastingLoss` has 88.7% with those rules and 99.1% without; the code before the fix has 99.8%. On the seeds of the first table, the seven links now have
29.1, 62.3, 75.1, 80.7, 95.8, 95.5 and 98.1%, which is 0.3.0's level below 76 kbit/s, and at most 2 points above it from there on.

On 10 further seeds, 70 kbit/s still had 59.1% against 62.9% on 0.3.0, because the base delay forgets a tolerated queue. A queue is now tolerated only from 85% of the audio's rate on, in place of 80%.
Links of 64, 70, 76, 82 and 88 kbit/s then have 56.8, 63.3, 82.8, 92.1 and 94.6%, and 0.3.0 has 55.7, 62.9, 83.0, 92.3 and 95.0%. One of eight further links, 68 kbit/s with 500 ms of queue and a trunk of 60 ms,
has 71% against 78% on 4 seeds, which was not traced. `NarrowLinkMessageTest` has 6 bad windows against its bound of 16, and 4 to 11 for any share from 80 to 92%.

That change alone lowered `long_downloads_outlast_the_clock_samples` to 97.5% (12 seeds), and exceeded its bound. Above 90% of the audio's rate the queue may be a download's, so 100 ms are tolerated there whatever the slack.
This is the final form. That scenario has 98.0%, as on 0.3.0, and a mean longest gap of 335 ms against 291. Links of 55 to 100 kbit/s have 31.4, 58.0, 62.7, 82.0, 91.8, 94.8 and 99.6%, within 1 point of 0.3.0 or above it.

## What its second tester found

On real processes, 50 ms more delay on links of 95 kbit/s gives 46% bad windows. 0.3.0 has 62%, but the code before this fix had 4%. Simulated on 8 seeds, the final form has 30%.
Shares of 80% for both thresholds give 4%, with a mean longest gap of 0.9 s in place of 0.4 s. That is the tolerance which cost links of 70 to 76 kbit/s up to 10 points against 0.3.0, so the fix is kept:
without it a case is worse than the release, and with it neither is. A rule that tells a longer path from a queue would serve both.
