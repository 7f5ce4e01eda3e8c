# Expected failures of trunks, herds and audio overload

This is the state of release 0.3.0. [K103](bugs/K103-deep-trunk-queue.md), [K107](bugs/K107-short-cuts.md), [K108](bugs/K108-audio-overload.md) and [K865](bugs/K865-short-cut-of-a-narrow-link.md) have later budgets and fixes.

**No budget proves that any of these scenarios must fail.** They are open defects. The seed counts are simulated, with `search-faults --scenario` on 0692f96f, except where a row has 12 or more seeds of a short cut, which are from the comparison below.
The budgets are computed for a deadline of 400 ms. A flow's audio takes about 65 kbit/s on a thin trunk, and 40 on a busy one.

| Scenario | Failing seeds | Budget | Tried |
|---|---|---|---|
| `short_cuts` | 11 of 12 | A cut of 300 ms and a path of 80 leave 20 ms. The cut's end is known a round trip of 80 ms later, so only blind repeats can pass. | Repeats just before expiry, which are in the product |
| `short_cut_of_a_narrow_link` | 15 of 15 | Dropping the audio of the cut leaves 85%, against a bound of 87. The link's spare 0.6 Mbit/s could send the difference in 45 ms. | See below. |
| `short_cuts_behind_a_policer` | 0 of 36, with gaps of up to 0.95 s | A gap need not exceed the cut and a round trip: 380 ms against 1 s. | Holding the capacity through a cut, and pacing the backlog |
| `nearly_full_link_stays_overloaded_after_a_cut` | 1 of 20 | The backlog has expired 0.8 s before the window begins, and the audio fits. | The same |
| `narrow_trunk_with_a_lossy_link_to_the_only_standby` | 1 of 20, with a gap of 1.3 s | The oracle finds a path throughout. | Nothing specific |
| `cut_just_after_shed_audio` | 5 of 24 | A search takes a few round trips of 70 ms. Callers postpone it while their audio is shed. | Nothing new |
| `deep_trunk_queue` | 4 of 6 | The queue must fall from 500 to 280 ms, which takes 0.35 s beside 0.5 Mbit/s of audio on 1.4. Acknowledgements are overdue after 0.2 s, so the gap could be 0.55 s. A measurement through both full queues takes 1.16 s. | [Stalled lanes](trunk-loss-model.md) |
| `short_queue_lossy_bottleneck` | 4 of 6 | A round trip of 200 ms allows at most one retransmission. At 15% loss that misses 2.25%, or 0.34% if it is sent twice, for 1.3 times the audio. The link holds three times. | Nothing new |
| `false_alarms_on_a_long_trunk_beside_a_black_hole` | 1 of 6 | The failing direction has a path without loss. | Nothing new |
| `repair_triples_traffic_of_thin_trunks` | 6 of 6 | Retransmissions alone need 1.18 times the bytes, and the bound allows 2. If the deadline leaves 200 ms, that is two rounds of 80 ms for four hops, so they miss 4.7%. Sending each twice misses about 1.7% for 1.3 times the bytes, if no acknowledgement is lost. | [Variants of repair](link-repair.md) |
| `trunk_on_demand_over_long_links` | 5 of 6 | Detection, a handshake and two hops take three round trips of 220 ms, if all candidates are dialled at once. | Nothing new |
| `dense_partition_with_one_transit_pair` | 2 of 2 | The limit is the product's own budget for trial trunks, not the network. | Nothing new |
| `audio_overload_hits_old_calls` | 1 of 2 | The old calls need half of the link. A round trip through both full queues takes 210 ms, which leaves time for one retransmission. | [Removing long batches in a stall](trunk-detours.md#removing-rules) |
| `herd_with_further_faults` | 2 of 2 | The herd's audio takes 4 to 6.5 Mbit/s, and the capped detours keep 13.5. A failover of about 250 ms and a detour of 40 to 66 fit the deadline. The bound allows no bad window among about 600. | The same |

## A short cut of a narrow link

`short_cut_of_a_narrow_link` had 73% of its audio, against 83% on 0.2.1. The first guess was the final repeats alone, since removing them gave 81%.
A trace of the link's bytes by sender showed a loop that the repeats only start:

1. When the cut ends, the trunks offer 3 Mbit/s and the callers' remote standbys 1.3, to a link of 1.5.
2. The trunks' probes are dropped, and a stalled lane sends one in 100 ms. So they stay suspect for 0.2 to 0.5 s after the cut.
3. The callers raise their remote standbys from the background role, which ends the shedding there, and request duplicates. These take 1 to 1.6 Mbit/s.
4. The trunks measure their remaining share, as little as 0.16 Mbit/s, as the capacity. Callers then bypass the "narrow" trunk over the same link.

Each row is one change by itself, simulated on seeds 1 to 15 or 18. [short_cut_variants.patch](../experiments/short_cut_variants.patch) has them all.

| Variant | Audio on time, % | Mean of the longest gap, ms | `short_cuts`: bad windows, %, 4 to 6 seeds |
|---|---|---|---|
| 0.2.1 | 82.7 | 352 | |
| Before | 72.9 | 702 | 11 |
| No final repeats | 80.7 | 520 | 99 in an earlier ablation |
| No final repeat of a packet that took a detour | 72.3 | 803 | 16 |
| And no retransmission of it | 72.1 | 773 | 60 |
| A suspect lane is paced at twice its earlier rate | 76.8 | 518 | 51 |
| The backlog is paced by the earlier rate, not by the demand | 72.8 | 826 | |
| A suspect lane drops duplicates | 73.3 | 955 | |
| No copy for a standby once the egress is heard | 71.9 | 829 | |
| Fast probes once the peer is heard | 72.4 | 717 | |
| No stalled lanes at all, which deep queues need | 78.7 | 464 | 6 |
| A: a capacity found after an outage is at least 1.1 times the rate before it | 76.6 | 466 | |
| B: a standby sheds duplicates while its trunk to the caller is congested | 76.1 | 553 | 10 |
| A and B | 79.3 | 447 | |
| A, B, and final repeats end when the peer is heard | 81.2 | 437 | 66, with C |
| A, B and no final repeats | 83.5 | 419 | |
| A, B and C: a cut lane does not stall | 80.3 | 447 | 6 |

B first shed the duplicates with which a caller bypasses one narrow trunk: `narrow_trunk_with_a_lossy_link_to_the_only_standby` failed on 32 of 40 seeds, against 3.
A first kept the old rate of a single trunk that had collapsed behind a long queue. Both therefore require several congested trunks, and A uses the rate itself, which is a true lower bound.
These final forms were compared on new seeds:

| | 0.2.1 | Before | **A** | A and B | A and C | A, B and C |
|---|---|---|---|---|---|---|
| The narrow link, seeds 301 to 345: audio, % | 82.2 | 72.6 | 74.9 | | | 80.0 |
| The mean of its longest gaps, ms; seeds over 1 s | 354; 0 | 640; 3 | 462; 0 | | | 419; 0 |
| The same on seeds 101 to 115: audio, %; longest gap, ms | 82.1; 385 | 74.6; 991 | 76.7; 2,100 | | | 80.5; 1,015 |
| `short_cuts`, 12 seeds: bad windows, % | | 12.9 | | | | 4.9 |
| `short_cuts_behind_a_policer`: failing seeds of 24 | 7 | 0 | 0 | 2 | 2 | 4 |
| `cut_just_after_shed_audio`: failing seeds of 24 | | 6 | 5 | 12 | 5 | 11 |

**Only A is in the product, so most of the regression in audio remains.** B and C gain 5 points, but add gaps of over 1 s in the last two scenarios, which is worse.
The policer's first 12 seeds had shown no such gap. [short_cut_recovery.patch](../experiments/short_cut_recovery.patch) has both.
A's own gain is small, and depends on timing. On the latest code and 48 seeds, audio rises from 73.4 to 75.8% and the mean gap falls from 674 to 515 ms. With a warm-up of 4 s, it gains nothing: 73.3 and 73.4%, 598 and 587 ms.
A draft test that bounded that last gap at 540 ms therefore failed. Only the estimator's rule has a test, and the scenario remains an expected failure.
The final repeats stay, since they save the audio of a short cut on a wide link, and nothing tells the two links apart before the first overflow.
Not tried: B only if the congestion began after the cut, and C only on a link that has never overflowed.
