# K868: copies of audio fill the queue at TCP's start

All figures are simulated, on `trunk_beside_tcp`.

**Found by** a model-run comparison with cb43185: up to 7.3% of bad windows, on a quarter of the seeds.

**Cause.** A lane that expects an overflow protects audio for 25% of loss, which is meant to be parity. But parity started only after an interval of 250 ms had shown it to be efficient.
Until then each packet got three copies, 39 Mbit/s on a link of 60, just as the queue filled. The lanes then took that queue for their own, so TCP was not recognized, and video0 stayed shed.

**Fix.** Parity starts as soon as an overflow is expected.

| The first 5 s, on seeds 7 to 16 | Missed audio, % | video0 on time, % |
|---|---|---|
| Before | 1.01 | 31 |
| After | 0.29 | 61 |

The whole scenario now meets its bounds on all of those seeds, with 0.04% of bad windows, so it is no longer an expected failure. Fourteen scenarios of the scorecard's `trunk_fall` with long queues did not change.

**Test.** `CongestionRegression.StartOfTcpCostsATrunkLittleAudio`, whose bound the figure before the fix misses.

**Cost.** None measured.
