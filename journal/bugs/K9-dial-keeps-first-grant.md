# K9: a dial keeps its first grant

## How it showed

Model-run tests of media, admission and the clients. A standby that was being dialled during a PATCH policed to the old
rates after a failover (`media/patch_missing_at_standby.py`). After a key rotation, 10 of 10 callers on TLS never
returned to UDP (`admission/tls_caller_dials_with_stale_grant.py`).

## Cause

A dial copied the grant when it began, and over TLS one dial lasts as long as the link. The caller passed an update on
only once, and only to relays that had a link.

## Fix

Each hello takes the current grant. The dial keeps its nonce, so a reply that is under way stays valid; restarting the
dial would have cost a round trip. A relay that has accepted an older hello gets the new grant through the comparison of
[K7](K7-grant-sent-once.md).

## Test

`GrantDeliveryTest.StandbyThatIsBeingDialledGetsTheRateUpdate` and `DialUnderWayUsesTheResealedGrant`.

## Cost

None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Sent PATCHes over UDP while relays restarted and were dialled again, and found no stale rates. Dials over TLS were
  read only.
