# Review of the tests that changed with wire version 3

A model that wrote none of these changes reviewed every test, scenario, checker and oracle that lost or changed lines from cb43185 to d129570a.
The verdicts are model-labelled, and all figures are simulated. A verdict without a figure comes from reading the diff.

## Weakened

### The deleted tests of false kernels

`MeshClockTest` was deleted with `MeshClock`, but its fault sequences do not depend on that class, and `DeadlineProofTest` has other
ones. `tests/clock/false_kernel_test.cc` now plays 20 of them on the new fixture. "The interval contains the true time" became "no proven
age is below the true age". The limit of an interval's width became that of the proof's cost in a trunk's longer direction. Loops over
errors became parameters, each on a new mesh. `CorrectRelayRebootsBesideImpreciseNeighbour` has the limit of the imprecise relay, since a call pays for both.

Seven fail, and are expected failures. cb43185 passes the original of each. The first six break promise 1 on a route near the deadline.

| Case, on a trunk of 120 and 40 ms | First failure |
|---|---|
| `OneUnchangedRoundTripAmongChangedLinksDoesNotBoundTheError` | The proven age is 43 ms too low |
| `OneProbeThatMatchesTheBaselineByChanceConfirmsNothing` | 29 ms |
| `RegionThatSteppedInIsolationIsCoveredOnceItIsConnected` | 24 ms, 300 s after the partition. No relay reboots. |
| `SecondStepIntoAWideIntervalIsNotTrusted` | 15 ms, and still a second after the clock is corrected. No relay reboots. |
| `RelayDistrustsAClockOutsideItsEarlierBound` | 14 ms |
| `RegionRebootsWithWrongWallClocks`, at -8 ms | 0.1 ms |
| `NtpConfirmsWallClockAfterRouteChangeButNotAgainstUnchangedRoutes` | True clocks cost 42 ms, against a limit of 11 |

Two new scenarios under `tests/known_issues/` are regressions too. Seeds with late packets, of 20 from 9001:

| Scenario | cb43185 | 1a163b56 |
|---|---|---|
| `all_relays_reboot_with_false_clocks` | 0 | 20 |
| `false_reboot_matches_a_route_change` | 0 | 6 |
| `undetectable_false_clock_bound`, now a regression test | 19 | 0 |

Wrong guess: the first port limited the cost in both directions, and 50 of 66 cases failed. The shorter direction now pays half of the
asymmetry by design, which cannot make it longer than the other.

Not ported: the votes among many relays, and `CallClockTest`, whose offers, scales and step notices are gone. `WallClockStepTest`,
`FlowClockTest` and the unchanged `shared_clock_step_*` reproductions cover its behaviour. No test now runs a call for two hours.

### Restored

| Test | What was lost | Now |
|---|---|---|
| `ReleaseModelTest` | After the first expiry of any relay, it excused every restorable release for the rest of the run, and it trusted the ledger's count of expiries. | The model measures each absence. A release is excused only if a relay that carried that call since its last report was unreachable for ten idle timeouts while its region reported. All 100 seeds pass. |
| `ShortStallOfTheAccessLinkKeepsTheUdpPort` | Its replacement delays datagrams instead of dropping them, and has no unreachable standby. | `ShortOutageOfTheAccessLinkBesideAnUnreachableStandbyMovesNoCall` has the old workload. `MiddleboxTest.CallWithoutTlsPassesAStaleNatEntryFromANewPort` covers the new port, without the limit of 2.5 s. |
| `UdpThrottleDetectorTest` | Nothing tested a return to UDP after a throttle, when TLS degrades the call. | `CallThatTlsDegradesRetriesThrottledUdp`. `ThrottledUdpTest` and `PathValidatorTest` cover jitter and backoff. |
| `AccessRateControllerTest` | Its limits were kept, but its sender began to obey shedding, which is a lighter workload. | The sender ignores shedding again, and all 13 cases pass. It still stops video on late feedback, as `LinkSender` does: the old controller lowered its own rate by the bytes in flight. Without that stop, one queue reaches 245 ms, against a limit of 70. |
| `TrunkBypassTest` | Its new loop over routes passed on an empty list. | It requires a route. Its check of the audio is stricter than before. |

Two expiries go beyond "ten idle timeouts while the region reports". A drained relay expires while its region is silent (seeds 10
and 24); the model accepts that expiry but no release of a live call by it. A full directory expires a relay early, which the model does not reach.

## Obsolete with its mechanism

| Deleted | Covered by |
|---|---|
| `ClockDisputeStatusTest` | `ClockStatusTest.LongCallWithoutWallClocksNamesTheClock` |
| `CallerClockTest` | `DeadlineProofTest.StandingAccessQueueCostsOnlyDrift`, `JitterAndQueuesAreNotTakenForAWrongRate`, `ClockRateTest`. Invalid samples have no direct test. |
| `IngressTableTest`, `LinkQualityTest` | `PairEvidenceTest`, `LinkMeterTest`, and the unchanged scenarios `*_standby_disproves_the_queue_of_a_remote_primary`. **The `distant_` one fails at d129570a** on its own seed, and on 1 of 20 new seeds against 0 at cb43185. |
| `CrossTrafficDetectorTest`, `SharedLinkLimiterTest` | `VideoSharesALongQueueWithTcp`, `SharedAccessLinkTest`, `SharedLinkLimitTest` and `SharedLongQueueTest`, which are unchanged and pass |
| The positional cases of `MessageCodecTest` | Its new cases, with exact bytes. A message that is cut between two fields now decodes, so only the seal around it detects that. |
| The time scale in `FlowCipherTest`; consecutive epochs in `FlowReceiverTest` and `ReceptionMonitorTest` | The same tests, with frame flags and instances |
| `PeerPortWithoutTlsListsMembersOnlyWhile...`, `CallQualityTest.*WithoutAnInstance*` (support for 0.2.0) | The 401 in the test of K30; `IsCompleteOnlyWithTheFinalCountsOfEveryInstance` |

## As strict, or stricter

| Test | Reason |
|---|---|
| K30, `ListenerOnThePortsOfAStoppedNodeGetsNoTokenWithoutTls` | An expected failure became an assertion on both ports. It exempts the relays' token. The API token still leaks, which is a known issue without a test. |
| `UpTest` | It ignores only the problem that names the wall clock that the test has stepped. A control node that has not rejoined still fails it. |
| `released_ledger.h` | The stored bytes are unchanged. Each field of the released tickets is converted and compared. |
| `ClockStateTest.ReleasedStateKeepsItsStepAndItsBaseline` | It checks the step and the baseline in place of equal bytes. |
| `ApiTest.CallRecordsResumeAfterAFailedWrite` | It requires the record that it used to let go. |
| `HangUpAtStandbyTest` | The old `failover_count` of 1 was K257. |
| `CallersReturnSoonAfterAShortCut...` | The precondition has a second form, and the end state must undo both. |
| `ReceptionMonitorTest`, `FlowReceiverTest`, `PeerTrackerTest` | The limits are the same. Two cases also supply the reports that a peer sends. |
| `ParticipantTest`, `HangUpTest`, three clock scenarios | Expected failures became assertions, with the same workloads. |
| Ticket, packet, parity, tunnel, engine, key retirement, CPU budget and installed mesh tests; `MemoryMesh`; fuzz targets | New signatures, moved code and additions. |
| The tests of trunks | None changed, apart from include paths and signatures. |
| The scorecard, `world_mobile.toml`, the checker, the scenario generator | Additions. Existing families and seeds draw the same values. |

`proof_oracle.cc` and `promise_checks.cc` are unchanged. The path oracle's new excuses apply only to new conditions. Two are broad: any
link with a trace, and any relay under `limit_packets`, counts as no path, so the search checks no gap there. Excuses in 100 seeds from 770001,
of which none broke a promise:

| Search | Gaps without a path | Gaps without a proof | Windows under 98% |
|---|---|---|---|
| Default, cb43185 and 1a163b56 | 108 and 108 | 0 and 0 | 274 and 268 |
| `--clock-faults` | 442 and 456 | 0 and 0 | 888 and 878 |

## The C ABI

It is kept. The soname and all earlier symbols remain. New fields start at the old sizes of `wovenline_options` (80 bytes) and
`wovenline_statistics` (232), and the library copies at most `struct_size`. An old app can get the new reason 11. The seven new functions are in
the old symbol version `WOVENLINE_1`, so the loader's version check does not refuse an old library for a new app.

## K264: etcd's check of a peer's source address

Skipping the check lost protection. The key of a retired control node would have reached the ledger from any address, even after a rotation of
the token and the mesh keys. So would any other key of a shared authority. d129570a [restores the check](bugs/K264-floating-addresses.md)
and the certificate of `ControlCluster`, and adds a test of the refusal.
