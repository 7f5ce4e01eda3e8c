# Faults against the last changes of 0.3.0

The last changes to clocks, rates, closes and TURN sessions were read by a model that had not written most of them, and then run on new seeds. No late, duplicate, corrupted or cross-call packet was found.
A model of hang-ups found false loss counts ([K693](bugs/K693-stale-close-counts-an-outage.md)).

| `search-faults`, simulated | Seeds | With a gap or a low share of audio | On 3ddf9e61, before these changes |
|---|---|---|---|
| No option | 240 from 7320000 | 0 | Not run |
| `--clock-faults` | 200 from 7310000 | 3 | 1 |
| `--clock-faults` | 240 from 7330000 | 2 | Both of those fail too |
| `--unreported-clock-faults` | 200 from 7310000 | 1 | That one fails too |
| `--many-workers --cpu-faults` | 200 from 7310000 | 7 | The same 7 |

The two seeds that failed only after the changes were played again with other seeds for their networks. 7310015 failed on 2 of 40, against 1 of 40 before. 7310120 failed on 3 of 240, against none, which is too few
to show a regression, and was not traced. It has ten overlapping faults and ends on a trunk with delays of 3 and 319 ms.

On real processes, `mixed_clients`, `caller_restarts`, `silent_faults` and `relay_faults` of `tests/independent/` each passed once, with 6.5 million deliveries in all.
