# K861: severe loss with jitter is taken for a bottleneck

All figures are simulated, on `scenarios/extra/severe_loss_with_jitter.toml`: 45% of loss and 40 ms of jitter on an uncapped trunk.

**Found by** a model-run sweep over new seeds: 9 of 20 had over 5% of bad windows, against 2 on cb43185.

**Cause.** The jitter is learned over about half a second, so the measured queue delay first rises and then falls. `PathModel` charges a path without a bottleneck for each such step,
and a bottleneck for none. That outweighed the test's own result: the send rate had doubled and the loss had stayed. Audio was then shed for up to 3 s.
A refuted bottleneck also returned within 0.3 s, and each test held the copies to 2.5 times the audio.

**Fix.** `LossResponse` compares the loss before and after the rise of the rate, without the delay. It refutes the bottleneck as soon as the loss has clearly stayed. A further test then needs
new evidence, and the test at a severe loss leaves room for 3.2 times the audio.

| Variant | Mean bad windows, % | Seeds over 5% |
|---|---|---|
| cb43185 | 2.7 | 4 of 48 |
| Before | 16.3 | 17 of 32 |
| The model charges a bottleneck too for delay steps during an overflow | 13.3 to 15.2 | 13 to 17 of 32 |
| The sampler learns reversals of the delay four times faster | 8.9 | 11 of 32 |
| The comparison, at the end of the test | 4.6 | 6 of 32 |
| And a longer test | 3.5 | 10 of 48 |
| And the early verdict | 2.3 | 6 of 48 |
| And the lower evidence after it | 0.7 | 2 of 48 |
| And 3.2 times the audio | 0.2 | 0 of 48 |
| The same without the longer test | 0.9 | 1 of 64 |
| That row, up to 65% of loss | 0.9 | 1 of 64 |
| **The fix**: and a longer test only while the result is ambiguous | 0.05 | 0 of 48 |

The longer test for all was dropped: it raised the bad windows of `policed_audio_overload` from 44 to 62%. Beyond 65% of loss the two predictions nearly coincide, and the higher
rate cost `herd_onset_fits_the_detours` bad windows on one of 8 seeds.

**Test.** `LinkRegression.SevereLossWithJitterShedsNoAudio`, on five seeds that had 34 to 62% of bad windows.

**Cost.** `audio_overload` had 37% of bad windows against 33 (6 seeds), and `policed_audio_overload` 48 against 48 (12 seeds).
