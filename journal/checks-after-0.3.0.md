# Checks of the fixes K702 to K869

## Beside 219f7c06

Simulated at 17e22c29, on the same new seeds for both.

| Check | 219f7c06 | Now |
|---|---|---|
| 151 regression scenarios on seeds 840001 to 840006: failing seeds | 37, of which 6 are a new scenario's | 28; no scenario has three more |
| `search-faults`, 400 seeds from 841000001: plain, `--clock-faults`, `--unreported-clock-faults`, `--cpu-faults` | 0, 1, 1, 1 | 0, 0, 0, 1 |
| `--many-workers --cpu-faults`, 80 seeds | 4 | 3 |
| Scorecard, 24 cases a family from 842001: breaches; bad windows | 3; 0.88% | 2; 0.93% |
| Its families that changed their level | | `thin_access` and `packet_queue` rose, `herd` fell from the goal to the required level |
| `cpu_faults` and `cpu_overload`, seeds 8431 to 8433: bad windows | 9.1%; 0% | 9.1%; 0% |
| `world_mobile`, seed 8431: bad windows | 0.041% | 0.041% |

On more seeds, three scenarios may be worse: `unconfirmed_copies_end_early_behind_a_shedding_trunk` fails its bound on bytes on 18 of 32 against 4 (K869), `caller_leaves_a_lossy_ecmp_member` on 10 of 32 against 6,
and `false_reboot_with_reversed_asymmetry` has a gap or a low share on 3 of 24 against 1. The last two are not traced.

## Changed tests

A model that wrote none of the changes read every existing test that lost or changed a line, up to 00391c3a.

| Test | Verdict |
|---|---|
| `StepOfOneRegionIsCovered...`, `StepThatAllRegionsTakeInTurn...` and `AllRelaysRestartWithWrongWallClocksAndOtherRoutes` in tests/clock | **Weaker.** Their limits on the proof's cost now include the step. They cannot hold together with the fix of K715, since a false step and a correction have the same timestamps. They guarded audio that is now lost, which is a known issue with an expected failure. Their check for false proofs is unchanged. They have since regained their limits [wherever a step is decidable](bugs/K715-false-bound-outlasts-its-evidence.md#no-protocol-can-keep-that-call). |
| Two new tests in tests/clock | They leave false proofs unchecked for 4 s longer since the credit is withdrawn later. Since restored. |
| `check_node_health` in tests/independent | It permits the report of a link that still loses 10%, and should require it. |
| `ClosedCallIsIncomplete...`, the restoration of calls, and the expiry of TURN permissions | Each required a wrong answer that is now fixed. As strict. |
| All others | As strict, or stricter. |

## Cost

Three alternating runs of 219f7c06 and 9c9fefc1 on an otherwise idle 32-core EPYC VM, as median and range.

| Measure | 219f7c06 | 9c9fefc1 |
|---|---|---|
| CPU per video caller-second, in µs (`measure_load.py build --callers 2000 --workers 8 --seconds 6`) | 2,624 (2,559 to 2,697) | 2,519 (2,355 to 2,645) |
| Admission at 8,000 calls/s among 1.5 million, median in ms (`bench/admission/run.sh build --nodes 3 --sustained_seconds 4 --event_seconds 0`) | 6.1 (6.0 to 6.2) | 6.9 (5.9 to 7.2) |
| Cores of the leading control node in that run | 1.68 (1.61 to 1.69) | 1.85 (1.75 to 1.89) |
| Cores of a follower | 0.84 (0.82 to 0.86) | 1.05 (0.98 to 1.09) |

# Checks of the fixes K870 to K967

Simulated at f50fd284, beside 219f7c06 on the same new seeds. Three later commits changed narrow access links.

| Check | 219f7c06 | Now |
|---|---|---|
| 157 regression scenarios on seeds 850001 to 850006: failing seeds | 42, of which 12 are those of two new scenarios | 12; no scenario has three more |
| `search-faults`, 400 seeds from 851000001: plain, `--clock-faults`, `--unreported-clock-faults`, `--cpu-faults` | 0, 2, 3, 2 | 0, 3, 3, 1 |
| `--many-workers --cpu-faults`, 60 seeds | 2 | 1 |
| Scorecard, 20 cases a family from 853001: breaches; bad windows | 0; 0.72% | 0; 0.85% |
| Its bad windows in `access_fall`, `mobile_failover` and `herd` | 4.6, 0.16, 0.05% | 5.4, 0.61, 0.23% |
| `world_mobile`, seeds 8531 and 8532: bad windows; longest gap | 0.03, 0.05%; 335 ms | 0.05, 0.06%; 635 ms |
| `herding_cut`, the same seeds | 0.119, 0.088% | 0.110, 0.085% |
| `cpu_faults`, seed 8531 | 9.1% | 9.1% |
| `cpu_overload`, seeds 8531 to 8534 | 0, 0, 1.7, 0% | 1.0, 0, 0, 0% |

`mobile_failover` missed its required level by one scenario. On 16 other seeds that scenario is bad on 2, against 4 on 219f7c06, and 100 cases reach the level. The rises of `access_fall` and `herd` are not traced.
`shared_clock_step_behind_standing_queues` fails all six seeds on both. [K954](bugs/K954-slower-burst-of-admissions.md) has the cost in admissions.

The independent check's short form failed once, on a saturated host: 40 s after the leader's crash, control nodes still said that they received no writes of a leader. Its logs were not kept, and six further runs passed.
The scenario `link_faults` of that check failed once in three runs, beside a build: `status` called a region full for 40 s. The room that admission leaves after dips of the CPU supply (K927) is the likely cause.

## Changed tests

A model that wrote none of the changes read every existing test that lost or changed a line, from 3d58324a to 6dbd542c.

| Test | Verdict |
|---|---|
| Eleven former or reseeded expected failures, and one test of bursts | They had lost seeds or bounds. `FormerIssue` and `LossBursts.LeaveMostVideo...` restore those of 3d58324a. |
| `pause_of_a_busy_relay...` on seed 20 | **Weaker.** The seed was briefly an expected failure with a bound of 98.9%, which was removed while it failed. It has 98.83% and a gap of 2.7 s, against 99.23% and 4.7 s at 3d58324a. Since [restored](bugs/K925-shed-callers-leave-late.md#the-rate-of-invitations), with a fix. |
| `ParityRepairsAudio...`, and the bound of `thin_lossy_access` | **Lowered** when a part of their fix was undone ([K912](bugs/K912-parity-overflows-a-narrow-link.md)). Both are stricter than at 3d58324a. |
| `PacketRateBudgetTest`, and the tests of the undone parts of K870 and K224 | They required a bug, or left with their change. |
| The three clock tests and the two unchecked spans above | They have the limits of 0.3.0 again wherever the step is decidable. |
| `check_node_health` | `check_loss_is_reported` now requires the report, in the scenario `link_faults`. |
| All others | As strict, or stricter. |

# Checks of the fixes K980 to K1101

Simulated at 49219eb7, and the sweep at 591ceba5, beside 219f7c06 on the same new seeds. K1088's and K268's fixes were undone afterwards, and K1080's was narrowed.

| Check | 219f7c06 | Now |
|---|---|---|
| 157 regression scenarios on seeds 864001 to 864004: failing seeds | 34 | 12; no scenario has three more |
| `search-faults`, 300 seeds from 861000001: plain, `--clock-faults`, `--unreported-clock-faults`, `--cpu-faults` | 1, 1, 4, 4 | 0, 1, 3, 0 |
| `--many-workers --cpu-faults`, 40 seeds | 1 | 0 |
| Scorecard, 16 cases a family from 862001: breaches; bad windows; families below their required level | 1; 0.55%; 3 | 1; 0.59%; 1 |
| `world_mobile`, seeds 8631 and 8632: bad windows; longest gap | 0.10, 0.07%; 324 ms | 0.04, 0%; 313 ms |
| `herding_cut`, the same seeds | 0.08, 0.16% | 0.13, 0.16% |
| `cpu_faults`; `cpu_overload` | 9.1%; 0% | 9.1%; 0% |

The sweep's two failing seeds of `cut_onto_policed_detour` were a regression: see [K268](bugs/K268-loss-of-large-datagrams.md). It now passes 32 of 32.
The scorecard's breach is case 862015 of `herd`, with a flow at 88.9%. That case has gaps over 1 s on 2 of 4 seeds at 14cb899d, and on none of 20 after the last changes. It was not traced.

## Original cases

At 14cb899d, on a loaded machine, the cases of K1 to K274 failed only for K103, K106, K107, K108 and K138, which are open. 15 could not be measured. The 46 cases of K702 to K711 and K747 to K756 passed at cb97462d.

## Changed tests

A model that wrote none of the changes read them from 14cb899d to e486f59f, and found no test or bound of 14cb899d weaker. It approved the replacement of one test of `CpuBudgetTest`, which required a removed formula.
Tests that came with a fix became expected failures where that fix was undone: four seeds of the clocks (K1006), `CollapsedLink.StalledLanes*` (K1088) and, after that review, `LargeDatagramLossTest` (K268).

The independent check's short form failed now and then on `node_health`, once in CI. Since K756, `status` reports that scenario's lossy link for good, so the wait for a healthy mesh always ran out, and its last sample decided.
The control nodes talk over that link too, and one sample can catch a real timeout. The wait now ends at the first sample without other problems, as on 0.3.0. That probably explains the earlier failure above as well.

# Checks of release 0.3.1

[One table](bugs/README.md) has the result for every bug.

## What the fixes cost together

Real processes, in three alternating runs of 219f7c06 and fae45f1f on an otherwise idle 32-core EPYC VM, as median and range. Later commits changed trunks under overload, TURN's counts and the SDK's close.

| Measure | 219f7c06 | fae45f1f |
|---|---|---|
| CPU per video caller-second, µs (`measure_load.py build --callers 2000 --workers 8 --seconds 6`) | 2,536 (2,506 to 2,676) | 2,678 (2,540 to 2,787) |
| Sent bytes per caller-second in that run | 436,179 (435,121 to 436,530) | 435,188 (435,107 to 435,894) |
| TURN calls per core (`bench/forwarding/compare.py`, 235 calls, 8 s) | 205 (185 to 206) | 179 (170 to 210) |
| Their ratio to coturn with 150 calls | 2.06 (1.96 to 2.15) | 1.93 (1.88 to 2.00) |
| Admissions a second, of 55,000 offered (`bench/admission/run.sh build --nodes 3 --sustained_seconds 4 --event_seconds 0`) | 54,914 (53,286 to 54,925) | 47,200 (45,713 to 49,680) |
| Their p99 at 8,000 a second, ms | 14.2 (12.0 to 24.9) | 15.7 (15.5 to 17.6) |
| Bad windows of `world_mobile`, %, simulated at 9055703a on seeds 8741 to 8743 | 0.03, 0.04, 0.03 | 0.05, 0.02, 0.04 |

The new build's runs waited 21 to 85 s for their virtual CPUs, and the old one's 7 to 23 s, so the differences may be overstated. An earlier comparison with 5090523a also had 6% more CPU for a video caller.

## Upgrades

`RollingUpgradeTest` failed at 5090523a, and had passed before only because the leader was not the first node ([K1164](bugs/K1164-upgrade-of-the-leader-loses-records.md)). It passes with the leader second or last.
`tests/upgrade/upgrade_test.py` passed from cb43185, and also from a build of ec7ab6e, so their data directories open. The ledger of bedd0f7 has `ReleasedLedgerTest`.

## Original cases

At 5090523a, on a saturated host, 195 of the 212 cases of K1 to K274 passed, and 8 could not be measured. Those of K103, K105 to K108 and K138 are open. K130's failure was a regression ([K985](bugs/K985-other-ports-hide-a-blocked-relay.md)).
K266 had 78% of one video layer, against 80%.

## Changed tests

A model that wrote none of the changes read them from 2b5d1743 to 7ef5706b, and found four weaker. Three have their limits back. The fourth is the upgrade with the leader first, which is K1164's expected failure.
A second one read them up to 9055703a, and found one weaker: an assertion that came with a part of K1141's fix became an expected failure when that part was undone.
