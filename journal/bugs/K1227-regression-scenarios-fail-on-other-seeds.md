# K1227: regression scenarios miss a promise on other seeds (open)

**Found by** a model-run repetition of an earlier sweep: `search-faults --scenario FILE --first-seed 730001 --seeds 20`, simulated at 5090523a. Each scenario passes its own seed, and the known issues named none of them.

| Scenario | Failing seeds | Failure | Of 20 on 0.3.0 |
|---|---|---|---|
| `new_call_without_a_relay_in_its_region_knows_further_relays_at_once` | 730007, 730016 | A gap of 2.2 s, from 10.48 s on both | 2 |
| `narrow_trunk_with_a_lossy_link_to_the_only_standby` | 730005, 730017 | Gaps of 1.1 and 1.7 s | 2 |
| `search_learns_of_a_returned_relay` | 730006 | A gap of 1.01 s | 5 |
| `shed_video_does_not_delay_the_recovery_from_a_cut` | 730002 | 61 of 75 audio packets from 7 to 8.5 s | 1 |
| `single_trunk_cap` | 730011 | A window at 95.6% | 2 |
| `region_loss_beside_a_late_standby` | 730005 | A bound of `[expect]` | 1 |
| `sibling_trunk_bypasses_a_narrowed_trunk` | 730012, 730020 | A bound of `[expect]` | 4 |
| `unconfirmed_copies_end_early_behind_a_shedding_trunk` | 730004 | A bound of `[expect]` | 6 |

Six other scenarios of that sweep now pass all 20 seeds. The rest were not played again.

**Cause.** None was traced, and no fix was tried.

**Test.** `SeedDependentScenario` plays the first, second and fourth from their first failing seed. Their bounds come from all 20 seeds. In the third, calls without any path leave no useful bound on the gap or the share.
