# K591 to K594: regressions that a comparison with cb43185 found

The fault search checks promises, and none of them bounds video. So it cannot see a regression that only costs video. Three throwaway generators
therefore drew small scenarios of 1 to 6 calls. All figures are simulated, on one seed unless stated.

| Search | Scenarios | Result |
|---|---|---|
| Faults that end by 15 s, against cb43185 | 400 | No call stayed silent or shed. About 20 were clearly worse for a while, most of them in video. |
| The same with ECMP loss, packet limits, traces, TLS, second networks and stalled workers | 600 | From 35 s on, every layer had at least 95%. |
| Lasting conditions, against cb43185 | 150 | 21 were worse and 6 better, by over 1 point of audio or 12 of video0. Scenarios that are now whole were not compared. |

| | Scenario, with one layer of 300 kbit/s unless stated | video0 on cb43185, % | When found |
|---|---|---|---|
| K591 | Callers' links without a cap lose 10%; or 15% in bursts of 40 ms | 99.8; 94.9 | 96.6; 61 |
| K592 | They have four outages of 150 ms, 500 ms apart. `PacketLimitDetector` then holds a limit for 20 s. First 20 s; next 15 s | 96.5; 100 | 18; 49 |
| K593 | They have a policer of 1.5 Mbit/s (three scenarios) | 98 to 99.8 | 49 to 60 |
| K593 | They have 0.3 Mbit/s and a queue of 20 ms, under layers of 150 and 300 kbit/s | 98.6 | 11 |
| [K594](K594-bypass-through-the-same-queue.md) | One call beside two TCP flows on a trunk of 2 Mbit/s with a queue of 200 ms. Both callers bypass it at once, so their audio crosses the queue three times. | Audio: 100 | Audio: 93 |

[The known issues](../../README.md#known-issues) list those that remain. [A later entry](../access-loss-tests.md) has the causes and fixes of K591 to K593.

Wrong guess: that the video which was still missing after the fix of [K590](../packet-rate-limit.md) came from repeated tests of the host's limit. It was missing without
that budget too, which is how K591 showed. K590's first test bounded the share of video, and so failed for K591; it now reads the relay's limit.

Reading found one defect before it landed. The trunks' header decoder acknowledged a context that it had not stored, which needed 32,768 short contexts in one slot.

## Partial fix of K591

`OverloadLimiter`'s threshold for excess loss now grows ten times faster with the random loss, and its tolerance is 1.4 times that loss, not 1.2.
These are decodable frames of video0 in %, as means of seeds 101 to 106.

| Loss | Before | After |
|---|---|---|
| 10% on callers' links | 86.3 | 98.8 |
| 12% on every hop | 77.6 | 81.6 |
| 15% in bursts of 40 ms. Bad audio windows rose from 1.1 to 2.2%, which six seeds cannot tell from noise. | 39.1 | 36.0 |

The regression test has the first case. A test of the second failed with 97.9% on time against 98, so that case remains an expected failure.

## Attempts that failed

We had assumed that three parts of [the delay-driven ceiling](../delay-driven-ceiling.md) could land alone. Together, K591's threshold, K592's rule and `batches_backlog`
failed six existing tests, which all pass with the threshold alone. The other two were not run separately, and both remain in that patch.

| Test | Value; bound | Probable cause |
|---|---|---|
| `UncongestedLinkTest`, `AccessJitter` | video2 58%; 95 | Video that waits for the next audio packet leaves its window unused. |
| `LimitOnPacketsShedsVideoBeforeAudio` | audio 97.87%; 98 | A true packet limit must cause its outages twice before it is held. |
| `VideoUsesAWeakRadioLinkAndRarelyFreezes` | frozen 11.5%; 10 | Not traced |
| `AudioResumesWithinASecondOfAFallBehindALongQueue` | gap 1,005 ms; 1,000 | Not traced |
| `VideoSharesALongQueueWithTcp` | video1 67%; 70 | Not traced |
| `trunk_beside_tcp` | bad windows 1.9%; 1 | Not traced |

For K593 we guessed that bursts overflow the bucket or the queue. After a lost burst we tried datagrams of 600 bytes with bursts of 600 or 0 bytes, pacing as for a short queue,
and a lost burst from 1,400 bytes on. On four seeds, decodable video0 stayed at 10 to 12% behind the policer and 1 to 3% behind the short queue.
