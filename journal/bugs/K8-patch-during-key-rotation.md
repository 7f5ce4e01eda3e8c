# K8: a PATCH during `keys activate` leaves a grant of the old key

## How it showed

A model-run test of admission: 7 or 8 of 20 calls stayed `no_relay` after `retire` and an outage
(`admission/patch_during_key_rotation_keeps_old_key.py`).

## Cause

A standby that had not reloaded its keys sealed the new rates with the old key. The primary adopted that grant from the
caller, but kept the key ID of its own, so it never sealed it again.

## Fix

A session derives the key ID and the hash from the sealed bytes whenever its grant changes (`GrantSeal`). The comparison
of [K7](K7-grant-sent-once.md) covers the loss of the caller's answer.

## Test

`GrantDeliveryTest.RateUpdateFromAStandbyWithTheOldKeyIsSealedAgain` fails without the fix.

## Cost

None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Sent PATCHes during a key rotation that reached the nodes in random order. Every caller attached again after the old
  key was retired.
