# K1200: a capped link with severe random loss sheds more audio than on 0.3.0

**Found by** a model-run comparison with 0.3.0, around [K983](K983-shed-callers-wait-on-very-lossy-trunks.md). All figures are simulated.

**How it showed.** A link between regions with room for the audio and its repair starts to lose 45 to 65%. Calls were shed for 1 to 9 s on seeds on which 0.3.0 kept them.

**Cause.** Switching off each of eleven changes in turn found two.

1. Such loss first passes for overflow, and the rate falls to a tenth of the capacity. The model then finds the loss to be random, and a far higher capacity. Since [K895](K895-closed-session-reports.md), the estimate could follow only to 1.25 times the rate that was sent.
2. [K108's](K108-audio-overload.md) margin of 12% came on top of the margin in the cost of repair, which grows with the loss.

**Fix.** K895's bound does not apply above 17% of random loss, nor K108's margin above 30%.

| 20 calls, 24 seeds: audio in %, and seeds with a gap over 1 s | 0.3.0 | Before | The first change | Both |
|---|---|---|---|---|
| Video, 65% of loss one way on 10 Mbit/s | 98.4; 1 | 97.3; 10 | 98.4; 3 | 98.2; 2 |
| Video, 50% one way on 8 Mbit/s | 99.9; 0 | 99.3; 3 | 99.8; 1 | 99.8; 1 |
| 60% both ways on 4 Mbit/s | 89.0; 12 | 82.4; 23 | 86.4; 17 | 87.9; 14 |
| 35% on 1.8 Mbit/s, which is too little | 70.9 | 65.1 | 66.0 | 70.4 |

The last column also had no long batches on such a link. That gained nothing by itself, and was not kept.

**Cost.** 45 scenarios of `bench/stress/audio_overload.py` have 10.7% of bad windows in their old calls against 9.8%, together with an earlier form of K1088's fix.

**Test.** `CongestionRegression.CapacityRecoversAtOnceWhenSevereLossProvesRandom` and `RegionPairControllerTest.ShedAudioLeavesNoSecondMarginAtSevereLoss`.

**On real processes,** on a busy host, three runs of the first row had gaps of 0.24 to 0.32 s and 93.9 to 98.7% of their audio. Before, they had 0.35 to 1.1 s and 95.6 to 97.6%.
