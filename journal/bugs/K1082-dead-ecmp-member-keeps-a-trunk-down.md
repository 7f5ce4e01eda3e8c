# K1082: a dead ECMP member kept a trunk down

Found by a model-run test of the core on real processes.

**How it showed.** With all datagrams between two relays' listening ports dropped, calls had no route until the end. With 70% of loss, the lane moved to another port.

**Cause.** Only a live lane probed other source ports. A dial always used the listening port.

**Fix.** From 3 s into a dial, three hellos are repeated from the three other ports, and later every eighth. The listening port sends first, so it usually wins when an outage ends.

**Test.** `DeadEcmpMember.TrunkIsDialledFromAnotherPort`. Its scenario has no audio without the fix.

**Cost.** An eighth more hellos to a dead relay, and three more sockets in a worker that dials one.

**What remains.** If no other trunk exists, the gap is about 4 s (simulated). A start at 1.3 s gave 2.1 s, but added hellos to every trial trunk and to the recovery from a region's crash.
It also took one seed of `remote_primary_behind_a_policer` just below its bound, although the mean of 20 seeds was the same.
