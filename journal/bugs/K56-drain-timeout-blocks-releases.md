# K56: A drain that ended by its timeout blocked releases

Found by a model-run test of admission. A caller went offline as its relay began to drain. 20 of 20 unused calls that
were admitted afterwards were never released.

## Cause

A drain counted as complete only if its last report had no primary caller, and a silent session outlasts the default
drain.

## Fix

A relay has drained if it was draining when it stopped. The count of callers is no longer needed, because a drained
relay now holds the calls that it may still carry (K6-restarted-relay-in-partition.md).

## Test

`ReleaseEvidenceTest.DrainThatEndsWithCallersLeftHoldsNoUnusedCall` in tests/control. The original case is
`admission/drained_relay_blocks_releases.py`.

## Cost and limits

None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix and ran the original case, which passes.
