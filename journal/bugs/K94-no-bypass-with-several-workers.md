# K94: with several workers, callers do not bypass a narrow trunk

## How it showed

A model-run test of media: 4 to 6 of 8 flows stayed under 98%, against none with one worker
(`media/narrow_trunk_with_workers.py`).

## Cause

The lane's worker recorded the bottleneck, and the call's worker read its own record.

## Fix

The lane tells every worker; see [K74](K74-unrelated-congestion-delays-failover.md).

## Test

`TrunkBypassTest` puts four calls on each of four workers, and one case fails without the fix. A simulated scenario with four calls
did not show the bug.

## Cost

That of K74.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Ran the original case with the released SDK and new relays. Every flow had 100%.
