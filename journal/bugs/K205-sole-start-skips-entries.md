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

## Test of the fix

A model-run test lost a call whose append was the log's last, which no later transaction proves. An entry now also counts if the
database's last write meets its conditions, and no alarm lies between them. `SkippedWriteDetectorTest.FindsASkippedLastAppend` fails without that.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- No false alarm on 216 intact disks after crashes and elections under load, 123 of them written by 0.2.0.
- No false alarm on 60 intact disks after 40 space alarms. An alarm from before the last write hid a skipped append,
  which is repaired (`AlarmBeforeTheLastWriteHidesNothing`).
