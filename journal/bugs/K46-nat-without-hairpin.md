# K46: a node behind a NAT without hairpin blocked a full restart

Found by a model-run test of faults that users of similar systems reported. It waited for itself
(`field/control_behind_nat_without_hairpin.py`).

## Cause

A node and the operator's commands reached the local node only through its advertised URL.

## Fix

A node calls its own supervisor directly. Before a round it checks that no other process answers at its URL. The
commands also try `listen`, and check the name in the reply.

## Test

`NodeFaultTest.NodeThatCannotReachItsOwnUrlBootstrapsAndRestartsTheCluster`.

## Cost

A NAT that drops such connections adds one query timeout to a round.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The original case passes.
