# K1187: jitter slowed large messages

**Found by** a model's reading of [the design](../data-messages.md#rate), and shown on virtual time.

**Cause.** The first delayed round trip of a transfer halved the rate, and cut its growth from 10 to 2% a segment. Only later reductions needed four in a row.

**Fix.** The first needs four too, unless audio nearly fills an access link.

| Jitter each way | 16 KiB before (20 messages) | After |
|---|---|---|
| 40 ms | 3.7 to 14.6 s | 2.7 to 3.9 s |
| 80 ms | 15 to 19 s | 6 to 18 s |

**Cost.** No further bad window of audio on 96 links of 84 to 130 kbit/s with four queues (virtual time).

**Test.** `MessageChannelTest.SingleDelayedRoundTripsDoNotSlowTheLargestMessage`.

**What remains.** Heavier jitter gives four delayed round trips in a row, like a queue (the expected failure `MessageChannelTest.HeavyJitterIsExpected*`). A higher threshold would let messages take that much of the audio's deadline.
