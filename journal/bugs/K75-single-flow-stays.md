# K75: Fractional moves left a single flow on a failing path

## Found by

A model-run trace of the fault search's failing seeds.

## How it showed

A flow stayed for 2 to 3 s on a link that could not hold its audio (`traces/single_flow_stays_on_a_full_link.toml`).

## Cause

Confirmed: the share of slots to move was rounded at random each time, so for one slot it was a probability of 0.2 to
0.5 every 600 ms.

## Fix

An offload of audio is rounded up to a whole number of the bottleneck's slots, so the only flow of a link leaves at
once. For all moves, the fraction left over is kept for the next one; it starts at a random value, so ingresses stay
independent.

## Tests

`Reproduction.MeetsItsExpectations/single_flow_stays_on_a_full_link` fails without the fix. Of 100 seeds, 58 missed its
bound before, and none does now.

## Cost

None seen. With this and K76, `thin_link_audio_only` misses its bound on 5 of 140 seeds, against 6.

## What failed

Nothing.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Simulated only: one, two and five calls on a link below their audio rate, with queues of 20 to 1,500 ms. Every flow
  kept at least 98.3%.
