# K65: a longer path counted as the caller's own queue, which disabled recovery

**Found by** a model's review of the code (`review/longer_access_path_*.py`), and by model-run traces of failing seeds
(`traces/failover_behind_a_narrow_region_link.toml`).

**Symptom.** After a handover that added 40 ms each way, a slow trunk was never bypassed, and a cut or crash took 1.1 to 1.5 s. After a failover, callers stayed
behind a narrow link between regions although another standby was clean.

**Cause.** The queue was the round trip above its all-time minimum, and a queue on the caller's own link vetoes bypasses, copies and early searches. Only a standby
with a lower absolute round trip could show that a queue was elsewhere.

**Fix.**
- The minimum covers 10 to 20 s. That alone would leave the veto for as long after each handover. So a delay with which the call has been whole for a second
  is no queue, on the primary's link or on the standbys'.
- When a queue begins on the way to a remote primary, the standbys get a heartbeat. An undelayed answer, judged by that link's own minimum, shows that the queue is elsewhere.
  The primary's loss then counts before it interrupts the call. If no standby is in a further region, a search dials one.

**Tests.** In tests/simulated_system/failover_scenarios, with their failing seeds before and after:

| Scenario | Before | After |
|---|---|---|
| `longer_access_path_does_not_delay_a_search` | 10 of 10 | 0 of 40 |
| `longer_access_path_does_not_prevent_a_bypass` | 10 of 10 | 2 of 40 |
| `distant_standby_disproves_the_queue_of_a_remote_primary` | 9 of 20 | 0 of 40 |

`LinkQualityTest` has two new cases.

**What failed.** With the harmless delay applied to the primary alone, the standbys looked congested and no bypass took place. With the bypass restored, 13 of 40 seeds
still failed: one caller moved to the peer's relay, and the peer then left that relay on older evidence. Such evidence now counts only 600 ms after the callers meet.

**Cost** (simulated, with K64). 280 scorecard cases from seed 515001: 0.73% bad windows before and 0.71% after; the worst `cellular` flow went from 98.0 to 97.9%.
2,000 seeds of `search-faults` from 51500001: 3 breaches before, 2 after.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix, and compared 488 simulated single faults with ec7ab6e. No regression repeated across seeds. Not tried on
  real processes.
