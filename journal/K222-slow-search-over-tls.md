# K222: over TLS, a search took over 1 s

Found by a model-run check of a record. A TLS caller that lost its own region and its standby's had gaps of 1.06 s with links of 35 ms, and 1.5 s with 80 ms. Over UDP they were 0.54 and 0.72 s.

## Cause

Suspicion of a stream waits for a timeout of TCP, so the search began only after about 480 ms. Each new link then needs two more round trips.

## Fix, in part

The search starts when all streams have been silent for 300 ms. A timeout of TCP would silence only one.

The original case now has 0.93 to 1.0 s at 35 ms, and 1.33 to 1.6 s at 80 ms. TCP, TLS, the hello, the first notice and the audio take five round trips in sequence.

## Test

`TlsSearchTest.TakesUnderASecondToANearRegion` fails without the fix. `TakesUnderASecondToADistantRegion` is expected to fail.

## Cost

An outage of 300 to 480 ms on a TLS caller's own link now starts needless dials.

## What failed

The first round trip of a new link includes the handshakes, 536 ms in place of 190. Subtracting them changed no gap, and was not kept.
