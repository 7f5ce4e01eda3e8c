# K141: damage inside the last log file read as a shorter log

Found by a model's reading of the storage code. With a zeroed sector on one disk and another disk lost, the nodes
restarted without acknowledged calls instead of waiting for `recover`.

## Cause

The reader, like etcd, took the first invalid record of the last file for a torn write.

## Fix

The reader finds the valid records after it. If they show a later write, or the record does not look torn, the disk is
damaged, and reports the commit index from beyond the damage.

## Test

`DamagedDiskTest.ZeroedSectorInsideTheLogIsNotTakenForItsEnd` and `EtcdDiskTest`.

## Cost

Each log file is read to its end. Zeros that reach the last write cannot be told from an old disk.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only, except that no kill under load blocked a restart; found nothing.
- Zeroed sectors near the end of one log, and cut the power of all nodes on ext4 under load; the cluster always
  restarted by itself and lost nothing.
