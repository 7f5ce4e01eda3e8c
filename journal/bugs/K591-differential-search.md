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

[The known issues](../../docs/known-issues.md) list those that remain. The cause of K593 is not traced.

Wrong guess: that the video which was still missing after the fix of [K590](../packet-rate-limit.md) came from repeated tests of the host's limit. It was missing without
that budget too, which is how K591 showed. K590's first test bounded the share of video, and so failed for K591; it now reads the relay's limit.

Reading found one defect before it landed. The trunks' header decoder acknowledged a context that it had not stored, which needed 32,768 short contexts in one slot.
