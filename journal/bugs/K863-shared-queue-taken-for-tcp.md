# K863: calls take each other's queue for that of TCP

All figures are simulated.

**Found by** a model-run sweep of `SharedLongQueueTest` over new seeds. With 16 calls behind 200 ms of queue, the worst flow had 90 to 98% on 6 of 24 seeds, with gaps of 1.1 s.

**Cause.** A call whose test does not drain a shared queue takes it for TCP's, and ignores long queues until none has come for 20 s. Two calls reached that verdict just before the queue drained.
They ignored the next one, so the tests of the other fourteen failed too, and the queue stayed full.

**Fix.** The verdict ends once the queue has stayed drained for 600 ms.

| Variant | Seeds under 98%, of 24 | Complete video1 beside TCP, %, 12 seeds |
|---|---|---|
| Before | 6 | 80.9 |
| A test continues while the queue falls | 3 | |
| Drained for 300 ms | 1 | 78.2; the worst has 64 |
| **For 600 ms** | 1 | 79.3; the worst has 75 |
| For 1 s | 4 | 79.3 |

**Test.** `SharedLongQueueTest.ManyCallsKeepTheirAudio`, with two more seeds, which had 93 and 90%.
