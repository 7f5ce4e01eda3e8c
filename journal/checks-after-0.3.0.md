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
