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

## A third review, against cb43185

A third model, which wrote none of these changes, reviewed them. Its own restorations are in the first table.

| Weaker | Restoration |
|---|---|
| `TestCaller` follows the audio target, which lightened three tests of `shared_access_link_test.cc` and two expected failures | They set the new key `constant_audio`, and have the workload of cb43185 again. The three meet their bounds, and the two still fail (simulated). |
| `bench/turn/other_clients.py` skipped 250 packets | A call that sends only after the handshake is judged from its first packet sent. A second call keeps the backlog, and excuses only what follows the first 100 packets in it. Both had 250 of 250 in two runs (real). Judging the whole backlog is wrong: the relay must police a burst above the admitted one, and in three of four runs dropped 3 to about 40 packets, from the 102nd on. |
| `video_on_lossy_uncapped_links` became a test without its late call and its bound on refusals | The original file is in `reproductions/` too. |

| As strict | Evidence |
|---|---|
| `scenario_generator.cc`, its header and `fault_search.cc` | Both versions, compiled side by side, give identical text for 10,000 seeds with each of the six old combinations of options. |
| `families.py` | The nine old families give identical cases and fitting layers for 1,000 seeds each. The estimated fair shares differ only by rounding. |
| `path_oracle.cc` | Each new excuse needs a trace, batching, a UDP capacity or a packet limit. No scenario of cb43185 can have one. |
| The rest of `test_caller.cc` | An accessor with the same expression. |
| Seven scenarios that left `tests/known_issues/` | Only comments and names changed, and an expected failure became an assertion. The removed `# late:` line had permitted late packets. Each passes the three seeds that its expected failure tried (simulated). |
| `TrunkBytes` | The window of 3 to 7 s and the bounds of 23,000 and 1.8 are back. Before that, the window's start had moved from 0 to 3 s, with the bound at 96% of the packets sent in it; the first 3 s, in which receivers attach, are not judged. |
| `false_clock_bound` | Stricter for the three false clocks, which must now be named. It permits one wrong line, which names the true clock of `a-1` that they outvote. |
| `SilentRouteLogTest` | A suspect no longer expires after 60 s, by design. New tests require that it stays until a probe is answered. |
| `HangUpTest.SurvivesAnOutageThatEndsTheSession` | An expected failure became an assertion. |

Five of the seven scenarios are `large_key_frame_on_a_long_narrow_path`, `late_clock_step_on_a_long_call`, `policed_audio_overload`, `rise_to_severe_access_loss` and `undetectable_false_clock_bound`.
The other two are `audio_continues_with_clock_faults_near_the_deadline` and `callers_bypass_a_policed_trunk_just_after_loss`.

With its restored workload, `SharedLongQueueTest` passes its own seeds, but 1 of 16 seeds is under 98% (96.5%), against none on cb43185 (simulated).
