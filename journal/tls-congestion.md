# Congestion over TLS

All figures are from real processes behind kernel queues, on Linux with BBR as its default. Most are from a reduced form of `thin_links_over_tls`:
12 or 16 video calls whose links fall from no limit to 200 kbit/s, with a 2,500-byte queue and a 40 ms round trip. "Lost" is the number of audio packets
that the worst flow missed; 20 is the limit of 98%. Each figure is one run. Several ran at once, so most exceeded the check's 1% of late sends,
and differences of less than a factor of three are noise.

## Problem

At 200 kbit/s, 40% of the audio was on time (lost: 881), and 11 of 32 callers failed over. Beside TCP in a 200 ms queue, the worst flow had 94%.

The audio fits. From a capture of one caller's uplink, in kbit/s:

| Traffic | Rate |
|---|---|
| 50 audio packets a second: 120 bytes of payload, 52 of the link, 24 of TLS and 52 of TCP/IP | 99 |
| The primary's stream with bare acknowledgements, control messages and probes, for a caller that did not collapse | 147 |
| TCP's own acknowledgements | 7 |
| That caller's standbys | 12 |
| All that a collapsed caller offered, on five connections | 430 |

The captures showed four causes. A packet waited at most 100 ms in the qdisc; the rest of its delay was spent behind a hole in the stream.

1. Up to 10 kB of video enter TCP before any acknowledgement is late, and more with a key frame. Audio cannot pass it.
2. Full-size retransmissions do not fit the nearly full queue, and fail again and again. Each segment after the hole causes a duplicate acknowledgement of 64 to 80 bytes.
3. After 170 ms the relay was suspect, and the caller replayed 2 kB to each standby. TCP retransmitted those bytes too.
4. Beside TCP, each overflow dropped video. With a round trip of 240 ms, that made 5 to 14 audio packets late.

## Options

Each row adds to those above it.

| Change | Lost |
|---|---|
| Video on a second connection; suspicion 400 ms later | 797; 84% on time |
| Suspicion 600 ms later | 167 |
| CUBIC and segments of 300 bytes on the main stream | 73 (CUBIC alone 216, the segments alone 238) |
| Segments of 536 bytes, audio in pairs, no copies, no recovery through standbys, fewer probes | 195 |
| Reset the video stream once the controller has shed video | 59 |
| Reset it after 150 ms without waiting for the controller | 1 |

The reset is what matters. With it, removing one part at a time gave 25 without pairs, 37 without late suspicion, 15 without small segments,
4 with recovery through standbys, and 125 without a limit to audio after the reset. Only the last is beyond the noise.

The hard part was when to reset, because a false reset with its limit costs 4 s of video.

| Trigger | Lost | Video0 beside TCP |
|---|---|---|
| Any stall behind a queue | 0 to 256 | 21 to 40% |
| Only behind a queue that is new | 8 to 251 | 45 to 78% |
| Only if little was delivered, and feedback shows a queue | 0 to 449 | 79 to 97% |
| **Chosen:** the link asks if little was delivered, and `TCP_INFO` decides | 0 to 14 | 77 to 94% |

The link's own feedback was the wrong evidence: it waits in the other direction's stalled stream, in traced failures for 300 to 600 ms. The kernel has
selective acknowledgements. At a stall its variation of the round trip was 34 to 47 ms after a fall, and at most 14 ms under random loss.
Delaying suspicion only after a queue had been seen failed for the same reason, so the delay is constant, and a closed connection cancels it.

`SO_MAX_PACING_RATE` in place of the reset was not built. It would spare the other direction, but spends the thin link on video that is already late.

## Beside TCP

A separate video stream cut the worst flow's loss from 60 packets to between 9 and 36. Copies of audio in the video stream gained nothing (19 to 39),
because an overflow stalls both streams. With a third stream for them it was 6 to 20, and 44 in one run with six failovers.

## Congestion control

Audio and video0 on time at 8% random loss. At 2%, audio was whole and video0 at least 98% in every variant.

| Variant | Audio, % | Video0, % |
|---|---|---|
| One stream, BBR | 100 | 100 |
| CUBIC on all streams, timeouts of 200 ms | 95.6, 99.0 | 31, 39 |
| CUBIC on the main stream, `TCP_RTO_MIN_US` of 50 ms | 99.5, 99.6 | 71, 83 |
| BBR on the main stream, the same timeouts | 100 | 93 |

Behind queues, CUBIC on the main stream is better. Beside TCP it lost 6 to 9 against 6 to 17, probably because BBR sizes its window for the round trip without the
queue. At 200 kbit/s it lost 0 to 6 in 11 runs, against 0 to 16 in 6. Switching from BBR only after a reset gained nothing: 0 to 17 in 19 runs, 42 and 60 in two,
and `access_beside_tcp_over_tls` failed one of four runs, with 97.6%. So both streams of audio use CUBIC, at the cost in the third row.

## A false collapse at 500 kbit/s

`KernelQueueTest` then failed in up to 6 of 8 parallel runs, with whole audio and 60% of video0. The controller had measured 500 kbit/s, but the reset left
gaps, and the limit to audio replaced that measurement. Probing sooner did not cure it. A link that has just shed a layer now keeps its capacity.
Another 7 of 58 runs failed later. In those traced, a pulse's queue of 80 ms counted as a stall on a path without delay, so a stall now takes at least 160 ms.

## Cases not tuned to

Audio on time over 20 s:

| The link falls to | Before, % | After, % |
|---|---|---|
| 200 kbit/s, uplink only | 68.0 | 100 |
| 250 kbit/s, with a round trip of 100 ms | 75.3 | 99.9 |
| 300 kbit/s behind 600 ms | 98.5 | 99.8 |
| 110 kbit/s, voice only | 100 | 100 |
| 70 kbit/s, voice only | 5.6 | 4.5 |

The last is below the audio rate, and remains open. It needs a bound on the audio that enters TCP.

## Handshakes

The budget is charged the thread's measured CPU time. Connections beyond it are closed; left in the listener's backlog, they would be served just as their
callers give up. A profile showed that the test host's OpenSSL configuration prefers P-384. The streams now prefer X25519, which that configuration allows too:
0.42 instead of 3.1 ms on the relay, and 0.85 instead of 3.5 ms on the caller.

## Result

The whole scenarios, three valid runs each, before the minimum of 160 ms, which does not apply at their round trip:

| Scenario | Passed | Measured |
|---|---|---|
| `thin_links_over_tls` | 3 | Every flow had 100%, and no caller failed over. |
| `access_beside_tcp_over_tls` | 2 | The worst flows had 99.0, 98.8 and 97.7%, and no caller failed over. |
| `tls_failover` | 3 | The longest gaps were 620 to 719 ms, against 586 ms in one invalid run before. |

The miss beside TCP was not traced. Worth more runs: keeping the copies while video is shed, which in earlier runs was when much of the loss fell; one run with an earlier trigger gave 12 against 19.
`KernelQueueTest` passed 30 of 30 runs, and lost video in 6 of 70 on a machine with two runnable threads per core.
