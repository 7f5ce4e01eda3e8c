# K864: calls take the overflow of a short shared queue for random loss

All figures are simulated.

**Found by** `SharedAccessLinkTest` with 20 ms of queue, after unrelated changes had moved its timing: 44% of video0's frames were complete, against a bound of 60.

**Cause.** Loss counted as behind a queue only if that queue had grown in the last 3 s, and a queue that stays full does not grow. Such loss gets a single test round, which one call
of eight cannot pass. Three calls learned 16 to 37% as random loss, and took 2 Mbit/s each of 5, while the others stopped their video.

**Fix.** A standing queue counts too if an earlier overflow had about the same delay, and that queue has drained since.

| Seeds 1 to 24: complete video0, % | Mean | Worst two |
|---|---|---|
| Before | 94.1 | 44, 86 |
| More rounds only if the queue stands at the verdict | 96.7 | 91, 94 |
| Any standing queue, on any link | 97.5 | 94, 94 |
| Any standing queue within 20 s of an overflow (16 seeds) | 96.6 | 86, 95 |
| The same delay, forgotten after 2 s without a queue (12 seeds) | 94.0 | 66, 91 |
| **The fix** (12 seeds) | 97.0 | 95, 96 |

The third row took a longer path with 15% of random loss for such a queue, which lowered its video0 from 97 to 42%.
The fourth was landed first. A model-run test on real processes found the same failure after a dip: 40% of video0 against 95%. Simulated, that case has 53% with the fourth row, and 86% both with the fix and before any.

**Test.** `Queues/SharedAccessLinkTest.CallsShedVideoAndKeepTheirAudio`, unchanged, and `LossyAccessLink.LongerLossyPathAfterADipDoesNotStopVideo`.
