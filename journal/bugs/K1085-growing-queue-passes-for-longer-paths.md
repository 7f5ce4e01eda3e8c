# K1085: a slowly growing queue passes for a series of longer paths (open)

Found by a model-run trace of the scorecard's `mobile_failover`. All figures are simulated.

**How it showed.** In case 853008, the video that followed a failover filled a detour's queue of 485 ms, and every flow of one direction lost up to 0.8 s of audio.

**Cause.** The queue grew for up to 0.9 s without a backoff. The model without a bottleneck paid for a longer path every 25 ms of growth. That was no more than the bottleneck paid for the noise of the measured rates.

**What failed.** In [a patch](../../experiments/repeated_delay_rises.patch), a rise of the path delay costs more if another preceded it by 3 to 16 periods, and the lanes send at least 1 Mbit/s. Without that last condition, TCP beside
single calls took `trunks_open_behind_full_queues` beyond its bound, and its mean gap from 349 to 416 ms on 30 seeds.

| That case, shortened, on 12 seeds | Seeds with bad windows | video0 on time, % |
|---|---|---|
| 219f7c06 | 2 | 77.8 |
| Before | 2 | 79.0 |
| The patch | 0 | 80.2 |
| Video that has waited for a queue resumes without extra rate | 1 | 78.3 |

On 43 other cuts onto a capped detour it changed nothing: 0.32% of bad windows, against 1.56% on 219f7c06.

The patch was not kept, because the queue of a starting TCP transfer grows in the same way. In `StartOfTcpCostsATrunkLittleAudio`, audio fell from 99.8 to 99.2% on 12 seeds.
Not tried: applying it only while the delivered rate holds, which TCP lowers.

**Test.** `CapacityEstimatorTest.SlowlyGrowingQueueIsExpected...`, an expected failure.
