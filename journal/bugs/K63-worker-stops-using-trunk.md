# K63: One of several workers stopped using a healthy trunk for good

## Found by

A model-run test of the media path.

## How it showed

After a neighbour's restart, 12 of 16 new calls had no audio one way (`media/trunk_unused_after_restart.py`).

## Cause

Confirmed: suspicion of any lane marked the neighbour unusable in its worker, and only a new view from the coordinator
cleared that. A spare lane does not change the view.

## Fix

The worker derives the flag from the view and its own lanes in use, whenever the view, a lane's suspicion or a lane's
session changes.

## Tests

`SpareLaneTest.OutageOfOneLaneLeavesTheTrunkUsableForEveryWorker` fails without the fix, for three of four lanes.

## Cost

None.

## What failed

Nothing.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The fix was read and the original case was run on real processes, without variations. No flow had a gap.
