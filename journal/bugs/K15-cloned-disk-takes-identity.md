# K15: a copied disk took its source's identity

Found by model-run tests of the storage and of the operator's tools. The source node was locked out, and `recover` timed
out (`storage/cloned_disk_locks_out_source.py`, `operator/recover_fails_with_one_backup_on_all_nodes.py`).

## Cause

The plan did not check whose member a disk held.

## Fix

A copy is not at its recorded address, so it never starts in a quorum, and an equally new original is preferred. Copies
of one member count once. See [K13](K13-new-addresses-block-restart.md).

## Test

`RestoreTest.RecoverWorksWithTheBackupOfOneNodeOnAll`.

## Cost

None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The original case passes.
