# K79: the fallback to TLS took over 1 s on long access links

**Found by** a model-run test of the clients (`clients/tls_fallback_gap.py`): 1.2 to 1.5 s at a round trip of 200 ms.

**Cause.** Four round trips followed 120 ms of suspicion, a fixed delay of 300 ms, and the wait until the standbys were suspect too.

**Fix.** The delay shrinks so that four round trips fit, and a home primary on such a link does not wait for the standbys. That alone left 2 of 6 calls at 1.14 s.
The hello's round trip includes both handshakes, and the peer charged those 600 ms to its audio. A new link over TLS now starts from its predecessor's round trip.

**Test.** `RelayDialTest.FallbackOnALongLinkLeavesFourRoundTripsOfASecondForTls` failed before the fix. The original case has 900 to 920 ms.

**Cost.** On links with a round trip above 110 ms, an outage of 120 to 420 ms can cause a needless TLS handshake.

**Limit.** From about 220 ms, four round trips do not fit. Only a TLS connection that every UDP caller keeps open would avoid that.
The gap is 120 ms of suspicion and one round trip each for TCP, TLS, the hello and the first audio: (1,000 - 120) / 4 = 220 ms. Early data could save one, but needs an earlier TLS session.
`RelayDialTest.FallbackOnAVeryLongLinkTakesUnderASecond` models the two handshakes, and is expected to fail.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Tried eight outages of 0.2 to 1 s on a lossy link with a round trip of 160 ms. All calls were on UDP afterwards, with
  all their audio.

## What a protocol could reach

Calculated, with a round trip R of the caller's link. Suspicion cannot precede a missing acknowledgement, and TCP needs R before it carries data. Audio in its first data would resume after
about 120 ms + 2 R, so a protocol could keep the promise up to R = 440 ms, which is beyond any link that meets the deadline. The limit is therefore not physical.

The two further round trips are the handshake of TLS and the hello. Removing them needs a hello inside the ClientHello and a session that starts before TLS has finished, or a standing TLS connection for every caller on UDP.
The first changes the handshake on both sides, and the second costs each relay a stream per caller. Neither was built. The same holds for [K78](K78-address-change-over-tls.md) and [K222](K222-slow-search-over-tls.md).
