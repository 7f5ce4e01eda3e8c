# K14: `recover` failed once the replacement hosts ran

Found by model-run tests of the storage and of the operator's tools. It exited with "too few of the voting members'
nodes are present" (`storage/recover_fails_with_replacements.py`, `operator/recover_fails_with_replacement_hosts.py`).

## Cause

It counted the nodes that answered, not those at a voter's address.

## Fix

The plan starts alone whenever the present nodes have too few of the voters' addresses. See
[K13](K13-new-addresses-block-restart.md).

## Test

`RestoreTest.RecoverWorksWhileReplacementHostsRun`.

## Cost

None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The original case passes.
