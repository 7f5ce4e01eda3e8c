# K1220: reports overstate concealment and freezes

Fixed for freezes, and in part for concealment.

**Found by** a model-run [comparison with real receivers](../playout-model.md). It had 2 to 6 times the softphone's concealment by jitter, and 25% of frozen video against 2.2% behind a long lossy trunk.

**Cause.** The model rendered a frame on completion, whereas a player holds it for the audio's delay. It also counted each late packet whole, whereas a player conceals only while it waits, and then has more delay for a while.

**Fix.** `concealed_time_percent` and `synchronized_frozen_percent` model that player, and the summary and the page show them.

Real processes: nine softphone calls of 60 s on two cores of a saturated host. Each cell is the mean of the receivers in percent. The models are those of experiments/check_playout_model.py, applied to the same packet times.

| Network | Receivers | Concealed: softphone | Before | After | Frozen: softphone | Before | After |
|---|---|---|---|---|---|---|---|
| lte | 4 | 0.21 | 0.57 | 0.33 | 2.53 | 2.18 | 2.51 |
| lte_outages | 2 | 6.20 | 6.66 | 6.44 | 16.39 | 17.20 | 16.72 |
| umts | 4 | 0.27 | 0.83 | 0.50 | 2.19 | 2.04 | 2.16 |
| weak | 2 | 0.44 | 1.02 | 0.61 | 4.50 | 5.11 | 4.62 |
| lossy_trunk | 2 | 0.23 | 0.42 | 0.29 | 4.11 | 8.03 | 3.96 |
| long_lossy_trunk | 4 | 0.29 | 0.43 | 0.33 | 1.29 | 2.10 | 1.24 |

Each receiver's freezes are now within 0.5 points. Chromium was not compared again.

**Rejected: redefining `concealed_percent` and `frozen_percent`.** Scenario files outside this repository bound those fields, and each such bound would have become easier to meet.
Simulated on three seeds, the new figures are 0.59 and 0.86 times the old in a `world_mobile` with 12 regions and a tenth of the calls, and the freezes 0.37 times in `video_residual_loss`. So the old fields keep their definitions and their bounds.

**What remains.** A receiver's modelled concealment is 0.9 to 3.1 times the real one. Without outages, the softphone's mean delay is 12 to 29 ms above the model's. A further 10 ms in the model gave 0.8 to 2 times, but is only a fit
to one player, and was not kept. There is no expected failure, because no test program has both the softphone and the lab.

**Tests.** `ReportTest.LateBatchesConceal*` and `ReportTest.AudioDelayHides*`, each of which shows the old field's excess too.
