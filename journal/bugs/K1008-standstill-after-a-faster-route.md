# K1008: a faster earlier route hides a receiver's short standstill

Open. **Found by** a model-run test of [K1002](K1002-packets-wait-through-a-short-standstill.md), on real processes.

**How it shows.** A call failed over from a trunk of 20 ms to a detour of 280 ms. After the receiver's standstill of 250 ms, 7 or 8 packets of up to 559 ms were delivered, as before K1002.

**Cause.** The gain is measured from the fastest arrival on any route.

**Left to try.** A fastest arrival for each route would find it. It would also hold back a call whenever the queue of a new route drains, which is common after a failover, so it needs a comparison on the herds. It was not tried.

**Test.** `FlowReceiverTest.StandstillIsExpectedToStayHiddenAfterAFasterRoute` is its expected failure.
