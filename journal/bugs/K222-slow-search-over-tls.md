# K222: over TLS, a search takes over 1 s

Open. Found by a model-run check of a record. A TLS caller that lost its own region and its standby's had gaps of 1.06 s with links of 35 ms, and 1.5 s with 80 ms. Over UDP they were 0.54 and 0.72 s.

## Cause

Suspicion of a stream waits for a timeout of TCP, so the search begins after about 480 ms. TCP, TLS, the hello, the first notice and the audio then take five round trips in sequence.

## What failed

- A search after 300 ms of silence on all streams (b57dd85) gave 0.93 to 1.0 s at 35 ms, and 1.33 to 1.6 s at 80 ms. A model-run test showed that an outage of 0.2 s then
  filled a link of 256 kbit/s with handshakes, and left 70% of audio in place of 96%. It was withdrawn.
- The first round trip of a new link includes the handshakes, 536 ms in place of 190. Subtracting them changed no gap.

## Test

`TlsSearchTest.TakesUnderASecondToADistantRegion` is expected to fail.
