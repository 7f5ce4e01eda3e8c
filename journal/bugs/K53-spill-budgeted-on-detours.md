# K53: Spilled callers were budgeted on detours that they cannot take

Found by a model-run test of admission. 40 callers were placed over a link that holds 8.

## Cause

The leg from a caller to its relay was routed like a trunk.

## Fix

That leg is charged to the direct link only, before the trunks' demands. That alone would refuse calls that another
neighbour can take, so placement prefers the nearest neighbour whose link has headroom.

## Test

`CapacityUnderFaultsTest.SpilledCallersTakeNoDetour` in tests/control and
`CallersSpillToTheNextNeighbourWhenALinkIsFull`. The original case is
`admission/spilled_callers_overfill_their_link.py`.

## Cost and limits

None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The callers of a dead region were held to their link's limit. The choice among several neighbours was read only.
