# K1123: timely audio is discarded when a route's delay falls at once

Open, and undecidable. **Found by** the comparison of [K1008](K1008-standstill-after-a-faster-route.md)'s fix with the earlier code. [K1002](K1002-packets-wait-through-a-short-standstill.md) had this cost for a call's fastest route, and K1008 extends it to each route.

**How it shows.** A trunk went from 20 to 240 ms for 5 s, three times. In one of two simulated seeds, 30 audio packets of eight flows were lost at the end of such a period, 10 in a flow, against none before. That flow's window has 96%.
A model-run test of K1008's fix showed it on real processes: 6 s after a failover, the detour's delay fell from 170 to 40 ms, and 18 of 20 flows missed 2 or 3 packets, against none before.

**Cause** (read). A flow keeps three routes, and the callers had searched others meanwhile, so the route's fastest arrival was from the slow period. The trunk keeps the order of its packets, which then arrive together.

**Why it stays.** Those are the arrivals after a receiver's standstill of 220 ms, in which the same packets are late, and promise 1 decides. Keeping more routes would spare this scenario, but not a route that is first used while it is slow. It was not tried.

**Test.** `FlowReceiverTest.FasterEarlierRouteHidesNoStandstill` has these arrivals, and bounds the loss by the fall.
