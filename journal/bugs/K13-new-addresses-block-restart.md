# K13: disks at new addresses could not restart

Found by model-run tests of the storage and of the operator's tools. Neither the automatic restart nor `recover`
admitted again (`storage/new_addresses_block_restart.py`, `operator/readdressed_control_nodes_have_no_quorum.py`).

## Cause

Members dial the peer URLs on their disks, and changing those needs a quorum.

## Fix

Each node reports the URLs in its snapshot and log. Only a disk at its recorded address starts in a quorum. If no such
quorum exists, the newest disk starts alone as in [K1](K1-recover-splits-ledger.md), records its new URL, and the others
join. That keeps the whole log, so it needs no consent while half of the voters have their data.

## Test

`RestoreTest.DisksRestartByThemselvesUnderOtherNamesAndAddresses`.

## Cost

Changes are refused until a majority has joined.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Moved one to three nodes to new addresses repeatedly, under load, with kills and one old or empty disk. The cluster
  always restarted and lost nothing.
