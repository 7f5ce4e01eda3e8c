# K4: a flipped bit in the head record lost calls

Found by a model-run test of the storage. `"first":1` became `"first":9` on one disk, and 7 to 11 of 200 calls gave 404
on all nodes (`storage/damaged_log_head_loses_calls.py`).

## Cause

The head and the claim had no checksum, and any suffix of the log loaded without an error.

## Fix

Both records have a `checksum` field, which earlier releases ignore. Records without one are still read, so the
[verification](K3-damaged-leader-spreads.md) also checks the structure: a log that starts after batch 1 must have a
checkpoint of every shard, and no batch may follow the head. A node claims the ledger only after that.

## Test

`DamagedDiskTest.HeadThatHidesBatchesIsReportedAsDamage`.

## Cost

About 44 bytes per append, with the hash of [K1](K1-recover-splits-ledger.md).

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Flipped a bit in the name of the claim's key before a full restart under load. All eight runs lost acknowledged calls,
  mostly without any report of damage. The release loses calls too.
- The case of the damaged claim key now loses no call, and random damage to one disk lost none of 7,719 admissions.
