# K233: a first relay that was never reached counted as a failover

A lead of a model-run test, then reproduced on real processes. A caller whose first relay was unreachable at the open had `failover_count` 1, and its call record had `omitted_sessions` 1.

## Cause

Every promotion of a standby counted, and control nodes expect one more session for each failover.

## Fix

A promotion counts only once a primary has had a link. The selection of relays still sees every promotion, so its decisions are the same.

## Test

`FailoverCountTest.ExcludesAFirstRelayThatWasNeverReached` fails without the fix.

## Cost

The count no longer shows an unreachable first relay.

## Report of its tester

- In one real run, an unreached first relay counted no failover, and a later real failover counted one.
