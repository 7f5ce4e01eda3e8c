# K144: `recover` raced with the automatic restart

Found by a model-run test of the storage. It once failed with "a newer round has replaced this one". The tokens kept
that safe.

## Cause

The coordinator could stop the nodes between the command's stop and start.

## Fix

A node that an operator's command has stopped refuses automatic rounds for 20 s. The command repeats its stop until all
nodes accept it, and then plans from the disks as they are.

## Test

`RestoreTest.AutomaticRoundDoesNotReplaceThatOfAnOperator`.

## Cost

An automatic restart within 20 s of `bootstrap` or `recover` can be delayed.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only, except that every recover that was accepted completed; found nothing.
- Ran recover while automatic rounds were running, and cut the power during it six times; each recovery completed, if
  necessary by a second run, and lost nothing.
