# K180: two nodes whose joins failed kept interrupting admission

Found by a model-run test of the storage and the operator's tools. With two read-only disks of five, 44% of requests got
`no_majority`.

## Cause

Each attempt to join removed the node's placeholder voter (K16), and the next one came 3 s later.

## Fix

The leader first adds a placeholder for another absent node, so the quorum never falls.

## Test

`RestoreTest.FailingJoinsOfTwoNodesKeepAQuorumOfThree` fails without the fix.

## Cost

One more change of the members per such join. Four nodes have no other address for the placeholder, so there each failed join
still pauses changes for 3 s.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The original script and K16's case pass.
