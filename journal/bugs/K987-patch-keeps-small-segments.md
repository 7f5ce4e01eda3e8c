# K987: over TLS, audio that a `PATCH` had raised, or that only the peer sent, starved under loss

The remainder of [K149](K149-small-segments-starve-audio.md). **Found by** a model-run test of the core, on real processes. 0.3.0 has it too.

**How it showed.** Audio of 400 kbit/s had 60% at 2% of loss, against 99.5% with that rate in the caller's first ticket.

**Cause.** The SDK chose the size of its segments once, from its own ticket, and the size in its SYN limits both directions.

**Fix.** The size follows the highest rate that either participant has had. A stream with small segments is replaced as after an outage: it stays in use until its successor is established.

**Test.** `TlsTransportTest.RaisedAudioRateReplacesAStreamWithSmallSegmentsOnce` covers the transport, whose function is new. Only the finder's script covers the SDK's call of it. Its last run at 2% of loss:

| Audio on time, % | In the `PUT` | By `PATCH` | Only the peer's |
|---|---|---|---|
| Before | 99.5 | 59.8 | 76 to 80 |
| After | 99.9 | 99.3 | 99.6 |

Single flows of each group have 96 to 98% in some runs, which is K149's limit of TCP.

**Cost.** One more TLS handshake for each relay of such a call, and its video streams reopen. Such a listener now also has [K102](K102-tls-small-mtu.md)'s gap when the MTU shrinks silently.
