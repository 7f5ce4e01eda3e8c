# K734: messages displaced audio, and stayed slow after an outage

**Found by** a model-run test of the SDK on real processes. On a link of 96 kbit/s that carried its audio whole, pending messages left 47 and 54 of 192 windows under 98%, the worst at 52%.
And after one outage, 16 KiB took 15 s on a clean link.

**Causes.** The least rate, 8 kbit/s, exceeded what audio left of the link. Each repeat in an outage halved the rate, and only 2% for each acknowledged segment restored it.

**Fix.** While the caller's own link is known not to hold its audio twice, or the peer reports an audio limit, the rate can fall to 1 kbit/s. Elsewhere it takes four delayed round trips in a row to reduce it again, which jitter rarely gives.
The rate starts anew after 10 s without a segment, and when a segment arrives after two repeats.

| Rule for going below 8 kbit/s | Bad windows of 192 (real processes, one run each) | 16 KiB with 80 ms of round-trip jitter (20 messages, virtual time) |
|---|---|---|
| Never | 47 and 54 | 20 s (calculated) |
| Two delayed round trips in a row, or a degraded call | 7, the worst at 95% | 5 to 39 s, and the test with 2 s of jitter failed |
| **The links' own estimates** | 5, the worst at 96% | 5 to 16 s |

On 14 links of 84 to 97 kbit/s, bad windows fell from 43 to 11 of 336 (virtual time).

**Cost.** At 96 kbit/s, 12,000 bytes take a minute (virtual time).

**What remains.** The first segments go at 16 kbit/s, before the link has shown its limit. At 94 kbit/s that cost 6 audio packets of one window (virtual time). A slower start would make every large message take 4.5 s (calculated).
Admission still reserves nothing for messages.

**Tests.** `NarrowLinkMessageTest`, `MessageChannelTest.LargestMessageIsFastAfterAnOutage` and `MessageChannelTest.JitterDoesNotHoldTheRateAtItsMinimum`.

**Audio dropped behind a short queue.** Changes of timing elsewhere raised the bad windows of that test to 20 to 27 of 336, against its bound of 16. A link whose estimate was just below the audio's rate
dropped audio from 20 ms of queue on, although the link held it. From 80% of that rate, and without random loss, it now waits for 100 ms, which gives 8 (virtual time). 60 ms on every link gave 5, but lowered the audio
on 70 kbit/s with a long path from 45 to 33%. The fix costs that link 2.6 points, and raises its longest gap over 12 seeds from 1.9 to 5.9 s (simulated).
