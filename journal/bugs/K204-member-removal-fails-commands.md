# K204: `recover` and `replace-member` failed without need

Found by a model-run test of the operator's tools under random faults. `recover` exited with 1 after it had succeeded, if a
node that it had left out returned meanwhile. `replace-member` failed if an election was under way.

## Cause

Both ended with one request to remove a member, and took any refusal as final.

## Fix

`recover` removes nothing, since the start alone of K190 has done that. `replace-member` repeats its request until its timeout,
and still refuses a running node at once.

## Tests

`RestoreTest.RecoverSucceedsIfANodeThatItLeftOutReturnsMeanwhile` and `ReplaceMemberRepeatsItsRequestAfterAnElection` fail without the fix.

## Cost

None measured.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The cases of K1, K14 and K16 and a run of random operations pass. A return during `recover` was not staged.
