# Review of the tests that changed with the redesigns

A model that wrote none of these changes reviewed the tests and scenarios that lost or changed lines from c5c93c5e to f1a5f1b5. The verdicts are
model-labelled, and come from reading the diffs unless they have a figure.

## Weaker

| Test | What was lost | State |
|---|---|---|
| `CpuBudgetTest.ShedsNothingForTheExtraTraffic...` | The 500 ms of extra traffic after the stall | Restored |
| `CpuBudgetTest.RepeatsACutOnlyAfter...` | That a cut is repeated while a queue stands | Restored as `RepeatsACutWhileALongQueueStands`, without the depth of the cut |
| `CpuBudgetTest.StaysSaturatedWhileRestoredCallsHaveNotResumed` | Deleted with its mechanism. Restored calls keep their cost for 0.7 s, not 15 s. | Only `cpu_overload` covers the refusals now. |
| `SevereRandomLossPassesItsSecondTest` | Any false capacity after the verdict failed it; then only the last value counted. | Restored |

## As strict

| Test | Reason |
|---|---|
| The rest of `CpuBudgetTest` | The fixture is a packet queue. The share of kept calls follows its cheaper pairs. A later cut under lasting traffic is bounded by the queue's delay, and three tests now require no loss. |
| `KeyFrameThatIsOfferedBeforeTheFirstNotice...`, `ReopenedCallContinuesTheBurst...` | They pin a documented change: a large first frame is refused and requested again. The final counts are the same. |
| `RecordsNoSessionIfThePrimaryConfirms`, two cases of `CallQualityTest` | The standby's counts must equal the primary's. The further omitted session is that of a peer that was heard. |
| `FloodingStreamsCostAnotherNoDatagram` | It has the workload of the deleted queue's test. Nothing is dropped there now, so no count of drops is checked. |
| The two other tests of severe loss | The rates and limits are the same, and the verdict is read from behaviour. |
| `IntactDisksRestartIfTheCoordinatorCrashed...` | An expected failure became an assertion, with a negative case and a process test. |
| TURN's tests of `degraded`; `ApiTest` | They read the same state from the events. The lines of a deleted endpoint left with it. |
| Five promoted scenarios; `SeedDependentScenario` | Seeds and limits are unchanged. `call_burst_overloads_relay_cpu` and `pause_of_a_busy_relay...` still fail on other seeds, and are listed there. `call_burst_of_two_seconds` left that list and remains a regression test. |
| `RateUpdateTurnsVideoOnInMidCall`, `MemoryMesh` | A new field, and a new counter. |
| Mocks that answer the challenge, `DamagedDiskTest`, handshake tests | New signatures and moved code. |

## The seed of `false_reboot_matches_a_route_change`

It changed from 1 to 9001 when the scenario became a regression test. That hides nothing: seeds 1, 9001 and ten new ones from 451001 all have
no late packet (simulated).

## Later changes, up to 2b02551c

| Test | Verdict |
|---|---|
| `GatewayTest.DropsDatagramsThatExpired...` | As strict. It waits for the same log line. |
| `ServerProofTest` | Sound. It counts a token before its request, and `ProxyInAliasUrlsGetsTheTokens` shows that the fixture sees both tokens. |
| `tests/independent/` against cb43185 | No limit changed. TURN clients are exempt only from the checks of what they lack: statuses, statistics and routes. `check_events` passed on a record without any event, and now fails. |
| `IpFamilyTest`, `SourcePortTest`, `UpTest`, `RouteViolation` | The same workloads and bounds, on moved code. |
| `LeaderWithoutApiContactInEitherDirectionHandsOver`, the dashboard's mock, `trunk_beside_tcp` | Stricter. |

The path oracle took each trace, and each relay under `limit_packets`, for no path. It now excuses only a trace's outages with the 5 s after them, and a limit below the audio's
packet rate. Two tests remove audio from such runs and require a breach. One of the first 120 seeds of `--many-workers` fails, with a gap of 1.5 s under three overlapping faults (seed 100); its limit is still excused.

## A second review, for the release

Another model reviewed these.

| Change | Verdict |
|---|---|
| The path oracle (2d6f5e2e) | Stricter. Each span that it excuses was excused before. A trace with a stall of over 100 ms in every 5 s is still excused throughout. |
| `TestCaller` follows the audio target | A lighter workload, only with `follows_target`. With that line removed, 9 of the 11 tests run still pass, including all of `shared_access_link_test.cc` and `throttled_start` (simulated). The other two are newer than cb43185: the test of the target itself, and `VideoUsesAWeakRadioLinkAndRarelyFreezes`. So figures on weak links hold only for an encoder that follows the audio target. |
| `bench/turn/other_clients.py` | Weaker for webrtcbin. The count and the 98% are the same, but the first 250 packets are no longer judged, so loss at a call's start passes. |
| `CallersDoNotBypassATrunkThroughItsOwnStandingQueue` | Sound. It is new and asserts the cause of K594. The audio bound of its draft remains as an expected failure. |
| `TrunkBytes`, the count of offers | The original window of 3 to 7 s and bound of 23,000, in a run of 9 s, would be as strict as before cb8f1644. In a run of 8 s, senders stop at 6.5 s. |

`false_clock_bound` ends with three false wall clocks, and required a status without problems. It now requires that status names those three, permits the outvoted fourth, and still fails on any other problem.
