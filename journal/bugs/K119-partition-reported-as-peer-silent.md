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

## Test of the fix

A model-run test on real processes showed that this cost was too high: draining the callee's first relay gave a ringing
call `no_route` and 0 of 544 packets (`call_fixes/ringing_call_degrades_when_callee_relay_stops.py`). The reason now
needs the standby to be outside the region of the peer's primary, so the cost remains only if all the peer's relays of
that region are down. `RingingTest` checks it.

That remainder has no fix while it lasts. A callee that has not joined and whose home relays are down, and a callee that is sending
behind a partition of its region, both cause the same datagrams on the caller's side: none. The second must count as an outage, so the
first does too. Once the callee is heard, its uptime tells the two apart and the count is corrected, which
`CallStatisticsTest.CutBeforeThePeerJoinsIsNoLoss` checks. `RingingTest.LossOfTheAbsentPeersRegionIsExpectedToCountAsAnOutage` shows the remainder.
Probing the relays' ports, as the leader does for K6, could tell them apart only while their hosts run. That was not built.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Draining only the callee's first relay gave a ringing call no_route and a quality of 0%, a regression. It was then
  fixed, and passes.
