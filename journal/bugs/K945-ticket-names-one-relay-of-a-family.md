# K945: after one relay stopped, IPv6-only callers could not open an admitted call

**Found by** a model-run test of [K831's fix](K831-relay-lists-ignore-ip-family.md), in a fleet with 3 dual-stack relays of 12. Even the tickets of a new `GET` failed for 4 to 6 of 24 callers.

**Cause.** A ticket had one relay of each family, and `GET` kept a list whose primary was live.

**Fix.** A new list has two live relays of each family, if the mesh has them. `GET` adds one if none of the stored list is live.

**Test.** `PlacementTest.TicketKeepsALiveRelayOfEachAddressFamilyWhenSomeStop`, which failed without the fix.

**Cost.** In a fleet with few relays of a family, two of a ticket's spares are of that family.

The finder's script passes on real processes with the fix (one run).
