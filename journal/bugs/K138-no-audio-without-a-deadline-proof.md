# K138: calls without a deadline proof get no audio

Open. No fix is possible under promise 1.

## How it showed

A documented limit, which a model-run review listed as a breach of the brief. Two callers that are each 100 ms from their relay get 0% of
their audio in the simulator, although it arrives after about 200 ms.

## Why no fix is possible

Let the relays have exact clocks, and the callers clocks of unknown offset. Compare two networks:

| | Sender's uplink | Sender's downlink | Receiver's uplink | Receiver's downlink | Age at delivery |
|---|---|---|---|---|---|
| A | 100 ms | 100 ms | 100 ms | 100 ms | 200 ms + *t* |
| B | 200 ms | 0 | 0 | 200 ms | 400 ms + *t* |

*t* > 0 is the time in the mesh. In B, let the sender do everything 100 ms earlier than in A, with a clock that is 100 ms further ahead,
and the receiver 100 ms later, with a clock that is 100 ms further behind. Every datagram then leaves and arrives at the same local
clock readings in both networks, for any protocol and any number of relays. So the receiver decides alike in both. Promise 1 forbids the
delivery in B, and therefore in A.

Only a fact that timestamps do not hold can exclude B: a caller's UTC (`read_utc_us`), or a bound on its link's asymmetry
(`max_access_asymmetry_ms`). Assuming either by default would deliver late packets wherever it is false.

The same shift, applied to a whole region, covers a round trip of over 400 ms in a mesh without a precise clock. The argument does not
cover packets that are lost only to the margins of the implemented proof; see [its cost](../deadline-proof-cost.md).

## Test

tests/known_issues/scenarios/long_access_links_get_no_audio.toml is expected to fail. `UndecidableDiscardTest` plays A and B, and a pair for a region without NTP, and checks that their proofs are equal.
