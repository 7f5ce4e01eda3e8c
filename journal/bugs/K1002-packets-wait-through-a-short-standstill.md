# K1002: packets that waited through a receiver's short standstill were delivered late

**Found by** reading what [K712](K712-bound-outlives-a-callers-clock-move.md) had left as undecidable. That proof holds only for the first packet, and for a standstill that a queue hides.

**How it showed.** On real processes, packets took 280 ms, and the receiver's clock stood still five times for 250 ms. 29 packets were delivered late, up to 549 ms old.

**Cause.** A later packet revoked the waiting ones only if it arrived before its proven send time, so only after a standstill that exceeded the packets' age. The SDK also delivered each batch of 16 datagrams before it read the next.

**Fix.** A packet that arrives over 10 ms earlier than any before it, on a route that has been in use for 0.5 s, counts as a standstill of that size (`ArrivalGain`). The waiting packets are aged by it, and later ones
keep the earlier age until the next exchange, which the caller starts at once. A TURN participant's relay waits 1 s for its trunks. The SDK reads up to 16 batches before it delivers.

**Tests.** `FlowReceiverTest.PacketsThatWaitedThroughAShortStandstill*`, `ShorterRouteCountsAsAStandstill*` and `HandoffTest.PacketsOfSeveralBatches*` fail without the fix. The real case has no late packet, and the oldest is 367 ms (one run).

**Cost.** One heartbeat when a route becomes faster than the call has ever been. If no packet of the call had been in time, its audio starts one access round trip later, or 1 s later over TURN.

**What failed.**

- Counting a gain on a new route held back a call that had left a slow primary, because the exchange crossed that primary's queue (`caller_leaves_a_remote_primary_of_its_ticket_behind_a_long_queue`).
- Measuring from the fastest arrival plus drift took the dips of a standing queue for gains.

**What remains.** A standstill that a standing queue hides, and packets that are delivered before the later ones reach the socket. See [K1004](K1004-undecidable-false-bounds.md).
