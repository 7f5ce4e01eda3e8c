# K191: a trunk stayed on a worse IP family, and switched too late

## Found by

A model-run check of callers' records against the promises.

## How it showed

After IPv4 between two dual-stack regions failed for 2 s, trunks stayed on a slower, narrow IPv6 path, and the upper video layers never
returned (`record2/trunks_stay_on_slow_family.py`). The switch itself took 1.00 to 1.08 s on links of 120 to 130 ms
(`record2/one_family_cut_exceeds_one_second.py`).

## Cause

A dial keeps the first address that answers, and only a suspect lane was dialled again, 500 ms after the suspicion.

## Fix

If a lane sheds or has a round trip over 190 ms, the end that dialled
sends single hellos to the neighbour's other address. A reply replaces the session if its round trip is clearly
below the lowest that the session has seen, so neither a queue nor an equal path causes a switch. A suspect lane to a relay with two
addresses is dialled after 200 ms.

## Tests

The first two `TrunkAddressTest`s fail without the fix.

## Cost

Between dual-stack relays, such a lane has one more handshake a minute. While the other address is silent, it sends a
hello every 0.4 s under media.

## Test of the fix

At first every lane moved to a faster address. A model-run test showed that trunks then left a clean family for one that had returned
narrow or flapping, with gaps of up to 1.6 s (`link_fixes2/dual_stack/trunks_return_to_failing_family.py`). Adequate lanes now stay.

Adequate first meant a round trip of up to 400 ms. That test then showed trunks that stayed on a family of 380 ms after an outage of 0.7 s, with flows
at 78% (`trunks_stay_on_family_of_190_ms.py`). At 190 ms, another test showed long trunks leaving a clean family for a narrow one that was a fifth faster,
so a lane that does not shed now needs a third (`LongTrunkDoesNotRiskTheOtherFamilyForASmallGain`).

## What remains

A hello shows no loss or capacity, so a trunk stays on a narrow or lossy family whose delay is no longer than the other's.
`TrunkLeavesANarrowFamilyOfEqualDelay` is expected to fail. A trunk that sheds or is long can also move to a faster family that is
narrower still.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- Still open, and worse than before the fix: a trunk leaves a clean family of 130 ms for a narrow one of 80 ms, and
  stays there with 55% of its audio.
