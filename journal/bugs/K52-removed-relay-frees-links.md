# K52: Removing a relay dropped its live calls' link reservations

Found by a model-run test of admission. After the runbook's removal of a relay, 36 calls ran on a link that holds 24.

## Cause

Reservations were kept per leg, by relay, and a relay outside the directory has no region. A PATCH skipped the link
check for the same reason.

## Fix

A reservation keeps the callers' regions together with their relays. Callers of a removed relay count as attached in
their own region. One function lists the legs for old and new demands.

## Test

`CapacityUnderFaultsTest.CallsOfARemovedRelayKeepTheirReservations` in tests/control. The original case is
`admission/removed_relay_frees_link_reservations.py`. `LedgerPropertyTest` now expects one total for each direction
instead of three.

## Cost and limits

None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Removed a dead relay behind a full link. No call was admitted until 5 were deleted, and then exactly 5.
