# Expected failures of trunks, herds and audio overload

**No budget proves that any of these scenarios must fail.** They are open defects. The seed counts are simulated, with `search-faults --scenario` on 0692f96f.
The budgets are computed for a deadline of 400 ms. A flow's audio takes about 65 kbit/s on a thin trunk, and 40 on a busy one.

| Scenario | Failing seeds | Budget | Tried |
|---|---|---|---|
| `short_cuts` | 6 of 6 | A cut of 300 ms and a path of 80 leave 20 ms. The cut's end is known a round trip of 80 ms later, so only blind repeats can pass. | Repeats just before expiry, which are in the product |
| `short_cut_of_a_narrow_link` | 9 of 9 | Dropping the audio of the cut leaves 85%, against a bound of 87. The link's spare 0.6 Mbit/s could send the difference in 45 ms. | See below. |
| `short_cuts_behind_a_policer` | 1 of 6 | A gap need not exceed the cut and a round trip: 380 ms against 1 s. | Holding the capacity through a cut, and pacing the backlog |
| `nearly_full_link_stays_overloaded_after_a_cut` | 1 of 20 | The backlog has expired 0.8 s before the window begins, and the audio fits. | The same |
| `narrow_trunk_with_a_lossy_link_to_the_only_standby` | 1 of 20, with a gap of 1.3 s | The oracle finds a path throughout. | Nothing specific |
| `cut_just_after_shed_audio` | 2 of 6 | A search takes a few round trips of 70 ms. Callers postpone it while their audio is shed. | Nothing new |
| `deep_trunk_queue` | 4 of 6 | The queue must fall from 500 to 280 ms, which takes 0.35 s beside 0.5 Mbit/s of audio on 1.4. Acknowledgements are overdue after 0.2 s, so the gap could be 0.55 s. A measurement through both full queues takes 1.16 s. | [Stalled lanes](trunk-loss-model.md) |
| `short_queue_lossy_bottleneck` | 4 of 6 | A round trip of 200 ms allows at most one retransmission. At 15% loss that misses 2.25%, or 0.34% if it is sent twice, for 1.3 times the audio. The link holds three times. | Nothing new |
| `false_alarms_on_a_long_trunk_beside_a_black_hole` | 1 of 6 | The failing direction has a path without loss. | Nothing new |
| `repair_triples_traffic_of_thin_trunks` | 6 of 6 | Retransmissions alone need 1.18 times the bytes, and the bound allows 2. What the deadline requires on four hops was not computed. | [Variants of repair](link-repair.md) |
| `trunk_on_demand_over_long_links` | 5 of 6 | Detection, a handshake and two hops take three round trips of 220 ms, if all candidates are dialled at once. | Nothing new |
| `dense_partition_with_one_transit_pair` | 2 of 2 | The limit is the product's own budget for trial trunks, not the network. | Nothing new |
| `audio_overload_hits_old_calls` | 1 of 2 | The old calls need half of the link. A round trip through both full queues takes 210 ms, which leaves time for one retransmission. | [Removing long batches in a stall](trunk-detours.md#removing-rules) |
| `herd_onset_overflows_detours` | 2 of 2 | The audio takes at most 14 of 21.6 Mbit/s. A backlog of 150 ms could drain in 0.28 s, but the capacities are unknown until they overflow. | [Bounds by the delivered rate](trunk-detours.md#probes-that-overflowed-a-vacated-link) |
| `herd_with_further_faults` | 2 of 2 | None was computed. | The same |

## A short cut of a narrow link

| Audio on time, %, seeds 1 to 9 | Mean | Range |
|---|---|---|
| 0.2.1 | 83.5 | 80.4 to 85.3 |
| Now | 72.6 | 64.7 to 82.2 |
| The backlog paced at 1.3 times the demand, not 1.7, with half the minimum rate | 72.9 | 66.8 to 81.9 |
| No repeats before expiry | 80.9 | 75.0 to 83.6 |
| Both | 81.0 | 73.8 to 84.1 |

The repeats explain three quarters of the regression. They stay, since they save the audio of a short cut on a wide link, and this link's capacity is unknown when it is cut.
In a trace of seed 1, the lanes were offered 1.8 Mbit/s during the cut instead of 0.63, while flows took detours through the sibling relay, and sent 2.7 into 1.5.
Afterwards they delivered as little as 0.1 Mbit/s, while callers used the remote relays across the same link.
Not tried: repeating only the packets that have taken no detour.
