# K49: a returning or cloned host evicted the running member

Found by model-run tests of the storage and of faults reported for similar systems. The healthy node lost its member 7
or 8 times in 45 s (`storage/returning_host_evicts_replacement.py`, `field/cloned_control_hosts.py`).

## Cause

The leader removed a node's member for any request with that node's name.

## Fix

The leader asks the node at the configured URL, and refuses unless that one has stopped its member or does not answer.

## Test

`NodeFaultTest.CopyOfARunningNodeDoesNotEvictItsMember`.

## Cost

One more request per join.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The original case of the returning host passes.
