# K205: one flipped bit lost calls when a disk started alone

Found by a model-run test of K190's fix, which had made such starts more frequent. With one bit of `consistent_index` set on
the newest disk, acknowledged calls gave 404 on every node after the restart.

## Cause

etcd skips all entries up to that index, which has no checksum. In a quorum, the comparison with the other members shows the
missing writes. A sole member has nobody to compare with, and the intact disks then copy it.

## Fix

The disk's reader finds the log entry that made the database's last write. If a later entry up to the index took effect, the disk
counts as damaged. The proof is a still later transaction that requires a value which only that entry has put.

## Test

`DamagedDiskTest.SoleStartLeavesOutADatabaseWhoseIndexSkipsAnEntry` loses four of five calls without the fix.

## Cost

A round hashes up to 4,000 entries of each disk.

## Rejected

Evaluating each entry's own conditions would also cover the log's last append, which has no later transaction. But under a space
alarm etcd refuses entries whose conditions hold, and every intact disk would then count as damaged.
