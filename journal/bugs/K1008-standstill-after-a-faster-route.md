# K1008: a faster earlier route hid a receiver's short standstill

**Found by** a model-run test of [K1002](K1002-packets-wait-through-a-short-standstill.md), on real processes.

**How it showed.** A call failed over from a trunk of 20 ms to a detour of 280 ms. After the receiver's standstill of 250 ms, 7 or 8 packets of up to 559 ms were delivered, as before K1002.

**Cause.** The gain was measured from the fastest arrival on any route.

**Fix.** Each route also keeps its own fastest arrival. If that was in time, a gain against it counts if it exceeds four times the time since the route's last packet, because packets that have waited through a standstill arrive together, and a queue
drains more slowly. Gains are summed for each route, so duplicates do not count a standstill twice.

**Test.** `FlowReceiverTest.FasterEarlierRouteHidesNoStandstill` delivers six late packets without the fix. On real processes, with five standstills, 8 packets were late before, and none is now (one run each).

**What failed.** Simulated, with true clocks:

| Rule | Result |
|---|---|
| Every gain against the route's fastest arrival | Three herds lost as many packets as before (2 seeds each). It covers every drain of a new route's queue (`QueueThatDrainsOnANewRoute*`). |
| A gain counts if it exceeds the time since the last packet | Jitter met that once in a run of `cable_cut`. The extra heartbeat changed the rest of that run, whose decodable video fell from 92 to 88%. |
| Gains count on a route whose packets were all late | `failover` lost 40 audio packets in place of 5, when callers returned to a relay that had been paused (`PacketsThatWaitedForAPausedRelay*`). One seed of `short_outage_of_a_very_narrow_access_link` had a gap of 2 s in place of 1.5 s, because the exchange crossed the queue. |
| The fastest arrival of the last 2 to 3 s, which also finds a standstill behind a standing queue | A trunk that goes from 240 back to 20 ms every 10 s had 42% bad windows in place of none (3 seeds) |

**Cost.** One heartbeat when a route's delay falls at once below its least, and the packets near the deadline until it is answered ([K1123](K1123-audio-is-lost-when-a-delay-falls-at-once.md)). That scenario loses 12,544 packets in 24 seeds, in place of 12,522.

**Its tester** found that cost on real processes: 2 or 3 packets a flow for a fall of 130 ms. The fix stays, because late packets are the worse fault.

**What remains.** If one route has become slower by the standstill, the timestamps are those of its return to the earlier delay ([K1004](K1004-undecidable-false-bounds.md)). Only the last rule covers that, and `StandstillIsExpectedToStayHidden*` is its expected failure.
Nor is a standstill found in a route's first 0.5 s, on a slower route whose packets were all late, or for its last part, which is under one interval between packets.

The sanitizers found a signed overflow in this fix: a new route's time since its last packet was counted from the distant past. It now starts at the route's first packet, which changes no result.
