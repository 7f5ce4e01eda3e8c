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

## Still open

| Seeds | Cause |
|---|---|
| 51702588 | After a region's crash, the nearest standby's downlink sheds all audio, and its link shows neither delay nor loss. Counting silence as a lossy route, and keeping participant 1's wait across lapses of its evidence, only reduced the gaps from 9 to 5 of 32 seeds. See `region_crash_with_a_narrow_link_from_the_nearest_standby.toml`. |
| 77002779 | Two black holes and a crash behind real access queues. The echo check waits for the queue. |
| 51500085, 51701386 | After a partition, the mesh takes about 0.7 s to find a path over idle trunks. The callers search in time. |
| 51902548 | The only trunk is too narrow, and the link to the only standby has 15% random loss. That counts as congestion, so the caller does not move. No fix was tried. |

With these fixes, 10,000 new seeds from 51900001 had no violation, 2 gaps over 1 s (51902548, and 51908241 with 1.02 s, not traced) and 12 intervals under 98%.
