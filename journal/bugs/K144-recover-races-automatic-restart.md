# K144: `recover` raced with the automatic restart

Found by a model-run test of the storage. It once failed with "a newer round has replaced this one". The tokens kept
that safe.

## Cause

The coordinator could stop the nodes between the command's stop and start.

## Fix

A node that an operator's command has stopped refuses automatic rounds for 20 s. The command repeats its stop until all
nodes accept it, and then plans from the disks as they are. A model-run test saw that refusal, which says that a command
is restarting the cluster, after the command had succeeded. It now ends once the node's member has a leader.

## Test

`RestoreTest.AutomaticRoundDoesNotReplaceThatOfAnOperator` and `CommandThatHasSucceededDelaysNoAutomaticRound`.

## Cost

An automatic restart within 20 s of `bootstrap` or `recover` can be delayed by a node that has not joined by then.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only, except that every recover that was accepted completed; found nothing.
- Ran recover while automatic rounds were running, and cut the power during it six times; each recovery completed, if
  necessary by a second run, and lost nothing.
- Seven minutes of recover, resizing and crashes passed.
