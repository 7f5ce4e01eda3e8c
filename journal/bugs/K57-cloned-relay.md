# K57: A cloned relay blocked releases, unreported

Found by a model-run test of field faults. A copy of a relay ran on a second host. An unused call was never released,
and `status` had no problem.

## Cause

Each report of the other process counted as a restart, which resets the evidence.

## Fix

The registry keeps the evidence of each process, and needs that of all that report. `status` names a relay whose
processes overlap for more than 2 s.

## Test

`ReleaseEvidenceTest.TwoProcessesWithOneRelayIdGiveEvidenceAndAreAProblem` in tests/control. The original case is
`field/cloned_relay_host.py`.

## Cost and limits

`/v1/mesh` has the new field `is_duplicated`.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only.
