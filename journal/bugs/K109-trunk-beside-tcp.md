# K109: A trunk beside TCP lost audio in its slow start

## Found by

An earlier model-run check of the promises.

## How it showed

`trunk_beside_tcp` had a flow under 98% on 4 of seeds 1 to 16, and 11.4% bad windows on average (simulated, as all
figures here). This entry covers the trunk only. Access links beside TCP, and TLS below the audio rate, were not tried.

## Cause

All loss is in the first 1.4 s. Slow start sends twice what is acknowledged, so the full queue drops 30 to 45% for one
round trip of 450 ms, which leaves no time for a retransmission. Two faults added to that. Parity began at the first
backoff only if audio took under 30% of what had arrived, of which TCP had already taken a part: at 33%, it began after
the overflow. And a lane with late acknowledgements sent batches of 15 ms, whose tails the full queue dropped.

## Fix

Parity begins if audio takes under 45%, and a lane that expects an overflow sends no batches.

## Tests

`Reproduction.MeetsItsExpectations/trunk_beside_tcp` rose from 97.78 to 99.26%. On seeds 1 to 16, of which 1 to 6 served
for tuning, the worst flow has 98.07% once and at least 98.8% otherwise, and bad windows average 0.4%. Six seeds still
have some.

## Cost

On 30 new seeds of `trunk_fall`, bad windows fell from 2.79 to 2.25%, and fitting video from 99.0 to 98.8%.
`packet_queue` and `mobile_failover` did not change.

## What failed

More redundancy raises the loss of the full queue by as much as it repairs: parity for 30 to 45% loss gained nothing,
and one to three spaced copies lost more audio. Spreading parity over 90 ms, and holding video for another second,
gained nothing either.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Simulated only: 4 to 24 calls on a trunk beside four TCP transfers kept at least 99.1% in every flow, and twelve falls
  of capacity without TCP lost no audio.
