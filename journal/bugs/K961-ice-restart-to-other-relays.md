# K961: an ICE restart out of a drained region gave a false outage of 12 s

**Found by** a model-run test of TURN. The capture had all 1,927 packets, and the record about 700 missed ones, a `lost` session and false `degraded` events.

**Cause.** `GET` had replaced both relays, and notices went only to the relays of one credential. The old relay never learnt of its successor, and the peer took that for a restart.

**Fix.** The control node names the serving relay in a credential that no longer lists it (`TurnTerms::former_relay`). The new relay starts as a handover and sends its notices there too.
The old one takes it for its sibling, and tells its own standby to stay out of the call.

Naming the relays of the admission was rejected on paper, because it misses a second move.

**Tests.** `TurnFailoverTest.IceRestartToAnotherPairOfRelays*`, which failed without the field, and `TurnCallerMonitorTest.GetNames*`. The tester's script gave no missed packet and no degraded event.

**Cost.** About 4 bytes of such a credential. It needs new control nodes and relays, and a restart within 30 s of its first allocation.

**Its tester** found a regression: the former relay stayed a second standby, and took the call when the new primary stopped, with a false gap of 17 s. Both old relays now end their sessions once the client has left, like a relay that stops.
It also found that a relay never yielded to a successor that was drained within a second, and then reported `no_relay`. It now yields to any newer instance (`TurnFailoverTest.PrimaryYieldsTo*`).
