# K5: A live call on a relay that has never reported was released

Found by a model-run test of admission. A firewall blocked one relay's reports, and its sibling drained. The call
carried every packet, and was released after the idle timeout. `status` had no problem.

## Cause

`IdleEvidence` visited only the directory, which a relay enters by its own report.

## Fix

Every relay to which another reports a usable trunk must give evidence, and the mesh view lists it as `#ID`. If such a
relay then loses its trunks, it still holds the calls whose callers vanished while it ran, until it reports or is
removed.

## Test

`ReleaseEvidenceTest.ReachableRelayThatHasNeverReportedHoldsCallsAndIsAProblem` in tests/control and
`CallersMayHaveMovedToAnUnreportingRelayThatIsThenCutOff`. The original case is
`admission/live_call_on_unreporting_relay_is_released.py`.

## Cost and limits

No abandoned call is released while a relay without `control_urls` runs. A relay that has never reported is not in the
ledger, so a leader that is elected while that relay is partitioned does not know it.

## Test of the fix

A model-run test found that a stopped relay which had never reported held calls while `status` had no problem. It now
stays in the view as down until it is removed.
