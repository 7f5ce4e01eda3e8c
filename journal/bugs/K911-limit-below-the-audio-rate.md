# K911: a new link's limit stayed below the rate of audio

**Found by** a model-run simulation of a failover behind a shared policer: one flow had 44% of its audio for 7 s.

**Cause.** A loss test never goes below the measured rate of audio. The new downlink met the policer in its first 0.3 s, when that average was half of the true rate, so the limit became 49 kbit/s.
Pulses raised it by a tenth at a time.

**Fix.** The floor follows the measured rate until the test ends.

**Test.** `OverloadLimiterTest.LimitHoldsAudioThatWasMeasuredAfterTheTestBegan`, which fails without the fix. The original seed has a worst flow of 99.5% (simulated).

**Related.** A link without video needed 1.6 s to suspect a policer that dropped 80% of its copies, because each sample counted with at most 50%. Beyond 65% they now count in full,
which raised audio behind a policer of 110 kbit/s from 90.0 to 91.8%. Counting them in full at any loss cost 1.3 points at 45% of random loss.
