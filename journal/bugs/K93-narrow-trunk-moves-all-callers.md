# K93: one narrow trunk moves every caller of a worker

## How it showed

A model-run design review: 30 of 30 unrelated calls changed their relay, and 50 of 360 windows fell under 98%
(`review/narrow_trunk_moves_unrelated_callers.py`).

## Cause

A worker kept one bottleneck rate for all its trunks, and allowed every session to bypass.

## Fix

The rate is kept per neighbour, and a session reads that of the first hop of its own route. The peer's region does not
count here, unlike in [K74](K74-unrelated-congestion-delays-failover.md): a call on a healthy detour would then move
onto the narrow link.

## Test

`TrunkCongestionScope.NarrowTrunkMovesNoUnrelatedCaller` fails without the fix.

## Cost

None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Ran the original case with the released SDK and new relays. No unrelated call moved.
