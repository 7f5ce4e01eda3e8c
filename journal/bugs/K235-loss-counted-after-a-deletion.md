# K235: an offline caller counted loss after the call's deletion

A lead of a model-run test, then reproduced on real processes. A caller that stayed offline for 15 s after a `DELETE` expected 980 audio packets, of 253 that were sent.

## Cause

The outage counted until a relay rejected the ticket, and that reply did not say when the call had ended.

## Fix

The rejection carries the time since the relay learned of the deletion, in bytes that SDKs of 0.2.0 ignore. The caller withdraws what it has counted since, as for a [late hang-up](K114-hang-up-sent-once.md). A relay learns of a deletion only after it, so no earlier loss is withdrawn.

## Test

`CallStatisticsTest.DeletionWhileOfflineEndsTheOutage` fails without the fix.

## Cost

4 bytes per such rejection, and 8 per revoked call. A relay of 0.2.0, or one that has restarted since, does not know the time.

## Report of its tester

- Loss before the deletion still counts, and later loss does not (3 calls). With an SDK or relay of 0.2.0, the call ends with the old overcount.
