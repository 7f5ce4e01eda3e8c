# K133: A removed relay stayed in `status`

Found by a model-run test of the operator's tools. A relay was removed while a control node was paused for longer than
the log reaches. That node said that the relay was down until it restarted.

## Cause

The registry dropped a relay only when the node applied its removal, which a reloaded ledger does not have.

## Fix

The mesh view omits a silent relay that the directory lacks, and a new leader forgets it. Dropping it during the reload
would also drop drained relays whose checkpoint is still to come.

## Test

`ReleaseEvidenceTest.RelayWhoseRemovalWasMissedIsNoProblemAfterAReload` in tests/control. The original case is
`operator/removed_relay_stays_in_status.py`.

## Cost and limits

None.
