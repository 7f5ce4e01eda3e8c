# K47: declining `recover` stopped the members

Found by a model-run test of the storage. A passing outage became a lasting one
(`storage/declined_recover_stops_members.py`).

## Cause

The command stopped etcd to read the disks before it asked.

## Fix

It reads them with a new request, `inspect`, and stops the members only after the answer.

## Test

`RestoreTest.DeclinedRecoverLeavesTheMembersRunning`.

## Cost

`recover` needs nodes of this release.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Declined recover on a sole survivor; its etcd kept running.
