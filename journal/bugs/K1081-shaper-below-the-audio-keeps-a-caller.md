# K1081: a caller stays behind a UDP shaper just below its audio (open)

Found by a model-run test of the core on real processes.

**How it showed.** With UDP or IPv4 shaped to 80 kbit/s, 8 to 11 of 12 callers kept 86% of their audio for a minute, and never tried TLS or IPv6. At 50 kbit/s all moved.

**Cause.** Another carrier is tried when the link has loss or a long delay. A link that is paced at its measured capacity drops the excess audio before it sends, and shows neither.

**What failed.** [The patch](../../experiments/carrier_test_for_limited_audio.patch) tests the other carriers after 3 s of limited audio in a degraded call. It was measured on virtual time,
with shapers of 65 to 85 kbit/s in either direction:

| Variant | UDP alone is shaped: cases with 98%, of 12 | TLS shares the shaper: audio over 22 s |
|---|---|---|
| Unchanged | 2 | 76% |
| A trial starts if the other carrier's round trip is shorter | 11 | 72% |
| And that round trip is the newer one | 11 | 73% |
| And one test in 30 s | 11 | 73% |

The mean hides the harm. Once a TLS link exists, a short overflow or a standing queue moves the call to it, and TLS collapses on a link below its rate: one case fell from 88 to 32%.
A limit of the whole network is more common than one of UDP alone, so the patch was not kept. Not tried: keeping a link that was dialled only for this test out of the recovery.

**Test.** `RelayDialTest.CallIsExpectedToStayBehindAUdpShaper...`, an expected failure.
