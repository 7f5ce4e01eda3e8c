# K69: a call that started during a cut never searched

**Found by** model-run traces of failing seeds (`traces/new_call_during_a_cut.toml`).

**Symptom.** No trunk joined the two primaries, and both callers could reach a third relay. The call had no audio for 6 to 8 s.

**Cause.** The ingress fell back to a standby in the peer's ticket, to which the peer was not attached, and reported a route. A caller that has never heard its
peer searches only on a fault of the route, since the peer may not have joined.

**Fix.** `RelayNotice` has a flag for a route that does not end at the peer's primary, in a spare bit, and it counts as such a fault. So does a suspect route
without congestion.

**Test.** `new_call_searches_when_its_route_reaches_only_a_standby.toml` failed on 18 of 20 seeds before, and on 0 of 40 after.

**Cost.** A caller whose peer has not joined searches at growing intervals while the peer's assigned relay is down.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only. Nothing found.
