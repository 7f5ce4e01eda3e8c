# K177: Rotation could keep an older call record and drop a newer one

## Found by

`CallRecordTest.RotationDropsOnlyTheOldestRecordsAndStaysWithinTheLimit`, which failed once on an idle machine.

## How it showed

The record of the first of 3,001 calls survived the rotation.

## Cause

Deletions within one write interval of 200 ms share their time, and were written in the order of their random internal
IDs. A fast machine deletes more calls in one interval than the rotation drops.

## Fix

Such records are written in the order of their deletions.

## Tests

`CallHistoryOrder.DeletionsOfOneIntervalAreRecordedInOrder` fails without the fix.

## Cost

16 bytes for each call that waits for its record.

## What failed

Nothing.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- 60 shuffled deletions were recorded in their order.
