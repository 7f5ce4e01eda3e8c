# K119: a partition is reported as `peer_silent`

## How it showed

A model-run test of the receiver: 4 of 4 callers never got `no_route` in a cut of 30 s, and a call that began in it
expected no packet (`clocks/partition_reported_as_peer_silent.py`).

## Cause

A route to any of the peer's last known relays counted, also to its standby on this side of the cut.

## Fix

An unreachable call whose relay reaches only a standby of the peer has the reason `no_route`.

## Test

`CallStatisticsTest.PartitionIsNoRouteAlthoughAStandbyOfThePeerIsReachable` fails without the fix.

## Cost

A peer that has vanished, or has not joined, while its primary is down gives `no_route` too. The two cannot be told
apart.
