# K55: After a restart of the control nodes, a region without live relays was refused

Found by a model-run test of admission. 0 of 20 calls were admitted beside 4 idle relays.

## Cause

The delays to a dead region were only in the memory of nodes that had heard its relays.

## Fix

Relays report the last delay of each neighbour that they have lost. If nobody knows a delay, the peer's region serves
the caller, or else any live one. Storing delays in the ledger was rejected because it changes the stored format.

## Test

`CapacityUnderFaultsTest.RestartedLeaderServesADeadRegionFromItsNearestNeighbourOrThePeersRegion` in tests/control;
`LoadReportTest` in tests/mesh. The original case is `admission/dead_region_is_refused_after_control_restart.py`.

## Cost and limits

Six bytes in each report for each former neighbour.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Killed a region and restarted the control nodes. Its callers were admitted as soon as the link had room, with old and
  new relays.
