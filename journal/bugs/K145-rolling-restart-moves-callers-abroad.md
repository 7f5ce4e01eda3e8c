# K145: a rolling restart moved long calls to a standby that was too slow

**Found by** two model-run tests of operations (`record/rolling_restart_moves_callers_to_slow_standby.py`, `record/crash_after_restart_of_other_home_relay.py`,
`operations/drain_moves_callers_to_distant_region.py`).

**Symptom.** When the second home relay drained or crashed just after the first had returned, callers moved to another region, with gaps of 1.3 to 2.2 s. Some stayed there.

**Cause.** The restarted relay was still in its backoff, or got a hello only every 2 s. The check of a standby's deadline omitted its route.

**Fix.**
- While the primary is silent or drains and no home standby works, failed home relays are dialled at once.
- A draining relay is left for another region only after the peer has confirmed a report through the standby, and if that report's route fits. Such a report now
  goes to the peer's primary, as the call would; it used to go to a standby of the peer.
- Leaving a relay outside the home region no longer delays the return by a minute. See also [K147](K147-caller-stays-on-a-long-path.md).

**Tests.** `rolling_restart_avoids_a_standby_whose_route_is_too_slow.toml` failed on 10 of 10 seeds before, and on 0 of 20 after.
`crash_redials_a_home_relay_that_has_just_returned.toml` had a gap of 2,160 ms, and has 834. The two original restarts lose no packet, and the crash takes 0.83 s.

**Cost.** A drain of a whole region takes about a report interval and a round trip longer. Callers for which no standby fits stay until the relay exits.

## Test of the fix

`black_hole_slow_neighbour.toml` then missed its bound on 20 of 120 seeds, against 9 before. Callers that waited for a confirmation met the next fault with only a slow outside
standby. A standby whose round trip has risen too far is now replaced, and further outside standbys are dialled in different regions. A standby's round trip is also at least that of its
last heartbeat, which alone did not help (28 of 120). With all three, 2 of 120 seeds fail. `OutsideStandbyTest` fails without the replacement.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Drained and crashed both home relays in turn, 2 s after the other's restart, and drained the whole region. Drains lost
  no packet, and crashes gave gaps under 0.3 s.
