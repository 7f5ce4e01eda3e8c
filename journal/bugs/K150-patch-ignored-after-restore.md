# K150: After a restore, an acknowledged PATCH never reached the callers

Found by a model-run test of the operator's tools. Rates changed twice after a backup. After the restore, PATCH gave
200, and 10 of 10 callers kept their old rates.

## Cause

The restored ledger used a revision again, and relays ignore one that is not above their own.

## Fix

Relays list a hash of the rates with each revision above 0. If a relay's revision is higher than the ledger's, or equal
with other rates, the leader stores its own rates under a higher revision and sends them.

## Test

`RestoredLedgerTest` in tests/control. The original case is `operations/restore_makes_relays_ignore_patch.py`.

## Cost and limits

Four bytes in a report, and one decoded record at the leader, for each listed caller whose rates have changed. The
correction takes up to 9 s. It also returns callers to the restored rates if no PATCH follows.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Restored a backup and then sent a PATCH with the lost revision, with both callers on one relay, with a rejoin, and not
  at all. Every caller got the ledger's rates.
