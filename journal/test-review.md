# Review of changed tests

A test may be replaced only by one as strict, and someone other than the author of the change checks that. This is that check,
made by a model that wrote none of the changes, of everything that changed since bedd0f7 in `tests/`, `scenarios/`,
`bench/scorecard/`, the checker and the fault search. Figures are simulated unless they say otherwise.

## Tests that had been loosened before bedd0f7

| Test | Was loosened to | Now |
|---|---|---|
| `EndToEndTest.RunPasses`, `MachinesTest` | An invalid run, up to 100 ms late, passed | It is reported as skipped, and only if every other check holds. Failing it would make CI depend on the hypervisor. So a lab that becomes late shows as skips, not as failures. |
| `churn_without_bottleneck` | `calls.refused = 0` was a target | An expectation again, and in CI. Of seeds 1 to 8, seed 6 refuses 8 calls; bedd0f7 refuses none. |
| `RouterTest`'s storms | 8 s to converge at any size | 4 s up to 320 relays again. They take 1.95 s. |
| `oldest_calls_stay_whole` | No bound on the old calls behind the policer | Expects 98%. Seeds 1 to 8 have at least 99.7%; bedd0f7 has 97.8%. |

## Weak scenarios

Seeds 1 to 8. All of these now run in `BundledScenario`.

| Scenario | New expectation | Bad windows at bedd0f7, % | Now, % | Still missed |
|---|---|---|---|---|
| `far_lossy_bottleneck` | Worst flow 98%, and some video | 0 | 0 | |
| `severe_loss_with_jitter` | 99% on time, 5% bad windows | 16.8 | 1.1 | Seed 8 has 7.5% |
| `tiny_cell` | Worst flow 98%, gap 1 s | 9.8 | 3.3 | |
| `policed_mobile_access` | 98% on time, gap 1 s | 1.6 | 2.1 | The target of 0.1% bad windows |
| `long_queue` | Gap 1 s | 20 | 20 | The worst flow has 97.7%; bedd0f7 has 97.9% |
| `churn_behind_bottleneck` | 95% on time, gap 1 s | 45.5 | 42.2 | Seed 4 refuses 2 calls; bedd0f7 refuses none. Bad windows have no bound, since the only link is cut four times. |

No test bounded the load offered to a link that cannot hold its audio. `access_below_audio` does: 91% of its audio is on time, and 2% at bedd0f7.

The two `CongestionRegression` tests that accept 10% and 12% of bad windows are unchanged. Their only judged window holds the onset.

## Changes since bedd0f7

| Change | Verdict |
|---|---|
| Three reboot scenarios, `search-faults --clock-faults` and the `MeshClockTest` reboots were given truthful kernels | **Weakened, then restored.** The old scenarios had 1,497 and 4,017 late packets on the new clock. The defence and the tests came back, the search as `--unreported-clock-faults`. |
| `OneProbeThatMatchesTheBaselineByChanceConfirmsNothing` has a truthful kernel | **Weakened, then [restored](kernel-clock-bound.md#four-tests-that-this-design-had-weakened).** With the old, false kernel the relay's interval missed true time by 30 ms. |
| `OpposingLocalMajoritiesConverge` deleted | **Weakened, then restored.** It failed: two regions whose kernels vouch for an error of an hour held intervals disjoint from those of two others. |
| `TieWidensThenResolves` became `TieWidensUntilAWallClockIsCorrected` | Stricter on safety (true time throughout, for both signs of the error), **weaker** on liveness: a tie no longer ends by itself. |
| `TwoWrongReboots...` | Stricter on safety (true time, was common time), **weaker** on width (270 ms each, was 195 ms together). |
| Tests of time-scale IDs and of peers of the first release | Deleted mechanism. |
| `BusyPeriod`, `CollapseDetector`, `LoadShedder`, `QueueLengthEstimator`, `SignalMonitor`, `SizeBias` and the two exchanges | Deleted mechanism. `RegionPairExchangeTest` tests the successor, and the single-link tests of behaviour are unchanged. |
| `AudioLimiterTest` | Deleted mechanism, but three cases tested behaviour. Their successor, `changing_audio_bottleneck`, was a known breach, and is [now in CI](#tests-that-the-first-review-called-weaker). |
| Two `PathSelectorTest` cases signal a collapse by a bottleneck notice | As strict: the input follows the mechanism, and the bounds are the same. |
| 31 pinned seeds became files | As strict. Each file parses to what the generator of bedd0f7 writes for its seed. |
| `parse_packet` no longer refuses a loop | Stricter. `is_valid_route` does, and a faulty relay shows that `loop` and `over_six_relays` can be nonzero. |
| `AudioAndVideoArePolicedToTheGrant` overstates its ticket | As strict. The SDK now polices too, and would hide the relay's policer. |
| The released ledger's tickets get the prefix `wvl2` | As strict. All other bytes must still match. |
| The clock state file's `suspended_ms` case | Deleted mechanism. |
| Page tests moved to WebDriver | Stricter, except that no test now reads the verdict of a passing report. |
| `tests/independent/` rewritten | Stricter. It was in no CI stage, and every reproduction now has an `[expect]`. |
| The oracle counts a relay as down during a CPU event and for 2 s after | Applies only to the new events. Such a relay is held to promises 1, 2 and 5, not to 3 and 4. |
| `CpuShortage`, a new test, went from 260% to 400% of load, and later to 460% | As strict. The cheaper packet path sheds no audio at 260%. |
| `CpuBudgetTest`, a new test, waits 2 s longer for `is_overloaded` to clear | Follows the mechanism, which holds that state until shed calls resume. The bound on restoring calls is the same. |
| `ForwardingTest`, a new test, expects no duplicate on a suspect hop | Deleted mechanism. |

The checker only gained fields. The contract's scenarios are byte-identical, apart from comments in two of `scenarios/faults/`. The
scorecard has the contract's levels, and generates the same text for seeds 1 to 300 of each family.

## Defects that the review found

| Defect | Found by |
|---|---|
| A protection route of six relays gained a seventh, and the next relay dropped every copy. `Route` had grown by one element, so the append was no longer ignored. | The first run of the assertion on routes |
| A header definition that arrived seconds late replaced an acknowledged context, whose packets were then undecodable for good. | Reading |
| Each header definition caused a reply, without limit, in the message store that all links of a worker share. | Reading |
| The fuzz target `link_frames` never sent parity, because its rate was too low. No target reached a backoff of the trunks' controller. | `-print_coverage=1` |
| A restarted control node reported 0 calls between the first two pages of its log. | One failure of `ConnectivityTest`; a delay of 60 ms before each page made it certain |

## Flaky tests

The process tests that need no browser, ffmpeg or packaging ran repeatedly on three machines of 8 cores (real processes). Hypervisor steal was 2 to 16% of
the busy time. In six of the rounds, a real-time process also took each core for 2 to 30 ms, 12% of the time.

Eleven rounds of 180 tests and two of 98 had three failures:

| Test | Cause |
|---|---|
| `ConnectivityTest.RestartedNodeNeverReportsZeroCalls...` | The product, as above. |
| `SupervisionTest.DiskReaderAgreesWithEtcd...` | The test. etcd failed its read during an election, so it now waits for a quorum. Its assertions are the same. |
| `MiddleboxTest.ConnectsOverTls...` | The fixture: a relay's port was taken. Two concurrent SDK tests whose process IDs are equal modulo 240 choose the same ports. |

The added load made 4 to 6 of the 7 scenario runs late in each round in which they were counted. Those were skipped, and none failed.

## Changes since ed7ac4f

A second check, up to 47cee79, also by a model that wrote none of the changes. Simulated figures are of f4ba619 and seeds 1 to 12, unless stated.

Unchanged: the contract's 28 scenarios (byte-identical), `scenarios/faults/`, `bench/scorecard/` with the contract's two levels,
`bench/forwarding/`, the definition of `valid`, the scenario generator and the path oracle. The checker only gained `worst_seconds`.

### Tests that the first review called weaker

| Test of bedd0f7 | Verdict |
|---|---|
| `OneProbeThatMatchesTheBaselineByChanceConfirmsNothing` | Restored, with the same body. |
| `OpposingLocalMajoritiesConverge` | Restored, with further checks. As strict on safety, but **weaker** on liveness: `expect_common_time` skips a relay without a proof, and during the dispute none has one. That has a [cost](#defects-that-the-second-review-found). |
| `TieWidensThenResolves` | Half restored; still **weaker** on liveness. The [argument](kernel-clock-bound.md#four-tests-that-this-design-had-weakened) that the old bound is unsafe in the mirror case holds. |
| `TwoWrongRebootsEndWithOnePreciseRelay` | Not restored: stricter on safety, **weaker** on width. |
| Three cases of `AudioLimiterTest` | `changing_audio_bottleneck` moved to CI unchanged, and passes on all seeds; aa8e72a failed on three. Random loss and the second fall have the old lower bound, 80% of the link. The longer path is **weaker**: it may shed 20% more, and the old test allowed none. The seeds deliver 52.8 to 60.1% there, against a bound of 44%. |

### Tests, models and benchmarks

| Change | Verdict |
|---|---|
| The fault search excuses a breach of promises 3 and 4 if no deadline proof exists | **Weaker** by construction, and justified: promise 1 forbids those deliveries. The bound favours the proof, counts a false report as true, and excuses no violation. It cannot apply without clock faults, because a path has at most 350 ms. Counts with clock faults are not comparable with earlier ones: it excuses 20 of 58. It ignores `max_access_asymmetry_ms`, which only a file given to `--scenario` can set. |
| The fault search reports a failed `[expect]` | Stricter. |
| The CPU model's costs vary by 12% every 500 ms | Stricter. The mean costs are the same. |
| The CPU model's socket holds 32 MiB, was 4 MiB | **Weaker** as a workload. It follows the relay's new request and the packaged `rmem_max`, but no simulation now covers a host that keeps the old limit. `ShedsWhenASmallSocketBufferOverflows` remains. |
| `CpuShortage.OverloadSheds...` went from 400% to 460% of load | As strict. The bounds are the same, and all seeds pass. At 400%, seed 1 still passes, and six seeds fail only by keeping over 70% of calls whole. |
| `RouterTest.FailureUnderMediaMakesIdleLinksNoticeADeadRelay` deleted | Deleted mechanism (pings). Its bound of 450 ms for the topology has no successor; the bounds on audio gaps are unchanged. |
| `PathSelectorTest.EgressThatReportsTheFailureItselfIsNotSuspect` deleted | Deleted mechanism. |
| `UpdateCrossesARegionPairOnce` lost its redundant half | Deleted mechanism (second parents). |
| `LinkQualityTest` lost two checks of `is_overloaded` | Deleted mechanism. |
| `HealthyMeshIsTightAndMeasuresAsymmetry` reads a delay instead of a share | As strict: the same shares and tolerance. |
| `TlsTransportTest`, `MachineLayoutTest`, the routing tests, the fuzz targets and `LinkChain` follow new signatures | As strict. |
| `trunk_beside_tcp` moved to CI unchanged | Stricter. All seeds pass, but the worst flow of seed 1 has 98.07% against 98%. |
| `scale_out.py` raises the load steadily, and its calls have no video by default | **Another benchmark**, whose counts are not comparable with earlier ones. The thresholds are the same, but that for frames applies only with `--video-kbit-s`. It is stricter in judging every window, also while calls join. Its second figure, the highest load with full quality, skips failed windows and is no capacity. |
| `herding_planes`, new | It has the calls, caps and bounds of `herding_audio`, which stays. |

### Defects that the second review found

| Defect | Found by |
|---|---|
| A clock dispute takes the proof from the whole mesh. In a chain of six regions of four relays, the last two step by 1 s while their kernels claim 2 ms. Calls that start 206 s later between the first two, with a round trip of 460 ms, get no audio on seeds 1 and 2. ed7ac4f delivers 100%, and bedd0f7 50% (seed 3). | Reading, then simulation |
| A relay still accepts 4,096 TLS streams, but a caller now uses up to three. | Reading |

Reading found no memory error, unbounded table or out-of-range index in the log's early reuse, the reassembler, the timer tree, the
TLS streams or the routing messages. The rate controllers were read only in part.

After this review, the bound of `changing_audio_bottleneck` on its window `longer` rose from 44 to 50%, as the review proposed.
