# K1052: a listener without ICE got nothing after the end of one of its allocations

**Found by** a model-run test of the clients. It received 100 of 500 packets, and its record had all as on time.

**Cause.** Only a packet or a new permission of the client selected another allocation. The count was [K494](K494-turn-payload-sizes.md)'s.

**Fix.** When the allocation in use ends, a client without ICE gets its payloads on another one that has a permission.

**Test.** `TurnCall.ListenerWithoutIceReceives*`, which failed without the fix.

**Cost.** None.
