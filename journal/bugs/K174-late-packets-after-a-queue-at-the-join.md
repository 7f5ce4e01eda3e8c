# K174: a short queue at a join gave late packets under an asymmetry bound

**Found by** a model-run test of the fix of [K170](K170-late-packets-over-tls.md) (`late_fixes/short_queue_at_join_gives_late_packets.py`): packets of up to 496 ms behind an
uplink queue that lasted 0.9 s, which the documented choice of the bound did not cover.

**Cause.** The bound was applied from the first heartbeat. While it lasts, a one-way queue cannot be told from a longer symmetric path.

**Fix.** The bound applies from 1.5 s after a link's start, to the least round trip of the last 10 to 20 s.

**Test.** `RelayDialTest.ShortQueueAtTheJoinDoesNotCountAsTheRoundTripOfAnAsymmetryBound` failed before the fix.

**Cost.** A call that has a deadline proof only through the bound has no audio for about 2 s longer at its start. Other calls are not affected.

That cost cannot be removed. For its first 1.5 s, a link of 10 ms with an uplink queue of 200 ms gives every exchange, including the handshakes of TCP, the timestamps of a symmetric link of 110 ms
and a clock that differs by 100 ms. The documented bound is true of both. Audio that is provable on the second is up to 100 ms late on the first. `read_utc_us` needs no such wait.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The case has no late packet after the fix. On two links of 110 ms, audio now starts after 2.3 s instead of 0.75 s, and
  the status is degraded until about 8 s. Gaps at a relay crash are unchanged.
- An uplink queue of 1.45 s at the join, over UDP and TLS, and a short queue at a handover to a shorter path gave no
  late packet. On two links of 105 ms, relay crashes, a fallback to TLS and a handover kept gaps under 1 s; a caller
  paused for 12 s needed another second.
