# K187: one read-only disk blocked a full restart

Found by a model-run test of the storage and the operator's tools. Two intact disks with every committed entry did not restart,
because the read-only one had an uncommitted entry more. `recover` chose it too, and failed.

## Cause

Only an exit of etcd marked a disk as damaged. This start failed earlier, in the preparation of the directory.

## Fix

A system error in a round's start marks the disk too. The rules for damaged disks then apply.

## Test

`NodeFaultTest.FullRestartLeavesOutTheLongestLogIfItsDirectoryCannotBePrepared` times out without the fix.

## Cost

None measured.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The original script passes on real processes.
