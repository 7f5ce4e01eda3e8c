# K987: over TLS, audio that a `PATCH` had raised, or that only the peer sent, starved under loss

The remainder of [K149](K149-small-segments-starve-audio.md). **Found by** a model-run test of the core, on real processes. 0.3.0 has it too.

**How it showed.** Audio of 400 kbit/s had 60% at 2% of loss, against 99.5% with that rate in the caller's first ticket.

**Cause.** The SDK chose the size of its segments once, from its own ticket, and the size in its SYN limits both directions.

**Fix.** Once loss or congestion degrades the call, the size follows the highest rate that either participant has. A stream with small segments is then replaced as after an outage, by one with 1,220 bytes.

**Its tester** found a regression in the first form, which replaced the stream at once and with full segments. Without any fault, that cost a round trip of audio, and up to 2 s behind a silent MTU of 1,280 to 1,400.
The tester's eight calls with MTUs of 1,500 and 1,280 now miss no packet.

**Test.** `TlsTransportTest.RaisedAudioRateReplacesAStreamWithSmallSegmentsOnce` covers the transport, whose function is new. Only the finders' scripts cover the SDK's call of it. In the 25 s from the onset of 2% of loss, one run each:

| Audio on time, % | In the `PUT` | By `PATCH` | Only the peer's |
|---|---|---|---|
| Before | 99.5 | 59.8 | 76 to 80 |
| The first form | 99.9 | 99.3 | 99.6 |
| Now | 99.4 | 95.4 | 98.5 |

**Cost.** Such a call loses audio until it is `degraded`, and a round trip more at the replacement. Its video streams reopen, and behind an MTU under 1,280 it has [K102](K102-tls-small-mtu.md)'s gap.

**What remains.** That onset, and K149's limit of TCP, which leaves single flows of each group at 93 to 98%.
