# K48: an interrupted `bootstrap` could not be completed

Found by model-run tests of the storage and of the operator's tools. A second run refused, and `recover` timed out
(`storage/interrupted_bootstrap_cannot_resume.py`, `operator/interrupted_bootstrap_cannot_be_completed.py`).

## Cause

Any log counted as data, even one with only the entries that create the cluster.

## Fix

A log that ends in term 1 has never had a leader, and so no ledger. `bootstrap` replaces it, each node checks that again
before it deletes anything, and waiting nodes name `bootstrap` as the next step.

## Test

`RestoreTest.BootstrapThatStartedOneNodeCanBeRepeated`.

## Cost

The second run waits up to 20 s for the started member to time out.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The original case passes, and bootstrap still refuses a cluster that holds calls.
