# K89: other failing seeds of the fault search

**Found by** `search-faults`, and traced by a model with added logging.

Two causes were in the caller. Their scenarios are in tests/simulated_system/failover_scenarios.

| Seed | Cause | Fix | Scenario, and its failing seeds of 16 before and after |
|---|---|---|---|
| 18004591 | A search dialled a frozen relay, and the next one of that region 300 ms later | 150 ms while no relay answers | `search_without_any_relay...`: 15, 0 |
| 51700785 | A standby's few datagrams kept its loss estimate high for 11 s after the loss, so the caller stayed on a relay without a route | The estimate counts only until 3.5 s of heartbeats are undelayed | `past_loss...`: 13, 0 |

**Cost.** A caller whose own link is out spends its budget of dials sooner.

**What failed.** When the mesh splits, callers often move to a second home relay that is equally cut off, because the peer's search makes it deliver. Preferring standbys with a
proven route gained under one point of audio on average in 16 scenarios and shortened few gaps, so it was dropped.

Three more causes were in the caller:

| Seed or scenario | Cause | Fix | Failing seeds before and after |
|---|---|---|---|
| 51702588, `region_crash_with_a_narrow_link_from_the_nearest_standby.toml` | The downlink dropped most acknowledgements. A suspect link counts no loss, so it looked clean | Two suspicions in a second count as 30% loss on a remote primary that delivers nothing | Gaps: 3 of 16, 0 of 32. Under 98%: 16 of 16, 12 of 32 |
| `narrow_later_hop_does_not_stop_the_recovery.toml` | A new primary that never delivered got 600 ms to settle and then 350 ms more. The peer moved too, and sent to that relay until it heard of the move | The two times overlap for such a primary, and audio is replayed when two moves cross | 15 of 16, 0 of 32 |
| 51902548, `narrow_trunk_with_a_lossy_link_to_the_only_standby.toml` | The only standby was ruled out by its 15% loss, by retransmitted heartbeats, and because it had never delivered | None of these counts while the route passes no audio and the relay allows a bypass | 15 of 16, 11 of 24 |

Two wider rules failed. Counting any two suspicions as loss moved 22 of 100 callers off a healthy relay at 15% loss. Keeping every caller that had left its relay on a lossy link cost audio after a partition.

In seed 62100003 of `--cpu-faults`, a call starts in a region at 600% of its CPU. An overloaded primary forbids a search, and the only outside standby had just restarted, which its hellos found only after 2 s.
A caller that has not heard its peer and has an overloaded primary now dials that standby at the normal rate. `new_call_at_an_overloaded_relay...` fails on 0 of 48 seeds, against 26. A burst of 600 calls
onto relays at 95% of their CPU has 62.6% of its audio, against 62.8% (simulated, 6 seeds).

## Still open

| Seeds | Cause |
|---|---|
| `narrow_trunk_with_a_lossy_link...` | Most gaps are now 1.0 to 1.7 s. In the one of 5 s that was traced, the relay never allowed a bypass. |
| 77002779, `black_holes_behind_access_queues.toml` | Two black holes and a crash behind real access queues. The queue delays the echo check by 300 ms and the search by 560 ms. Checking at once left 30 of 48 seeds failing, against 32, and was not kept. |
| 91000853 (`--unreported-clock-faults`) | The caller knows only the three relays of its own region, and all are dead. |
| 51500085, 51701386 | After a partition, the mesh takes about 0.7 s to find a path over idle trunks. The callers search in time. |

With the first two fixes, 10,000 new seeds from 51900001 had no violation, 2 gaps over 1 s (51902548, and 51908241 with 1.02 s, not traced) and 12 intervals under 98%.
