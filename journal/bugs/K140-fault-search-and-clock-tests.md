# K140: the fault search and the clock tests hid failures

**Found by** a model's review of the tests' history.

**Symptom and cause.** These checks could pass while a promise was broken.

| Check | Before | Now |
|---|---|---|
| Gaps | Cut at every event, so 1.6 s could pass as two halves | Judged whole, over adjacent intervals that have a path and a proof |
| The share of audio | Only whole windows of 5 s between events | A shorter one, from 0.5 s, is a breach if it alone loses over 2% of 5 s |
| Excuses | Not counted | The summary counts gaps without a path, gaps without a proof, and other bad windows |
| The search in CI | Only `late` with clock faults, and no CPU faults | Every promise, on 20 seeds of each option |
| Sanitizers | No long pause after a cut | Eight seeds in `RandomFaults.LongPauseAfterACutCausesNoViolation` |
| Seven tests of `MeshClock` | Passed if a relay had no proof | Need bounds of at most a round trip |
| `RelayThatStartsWithAWrongClockDeliversNothingLate` | Omitted `silent_starvation` | All violations |
| Five scenarios | No `[expect]`, and `audio_overload` was not run | Bounds on their audio. That of `all_clocks_wrong` is only a floor under the measured 40%. |

**Test.** `PromiseChecks.UnrelatedEventsHideNeitherAGapNorTheLossBetweenThem` and `CountTheGapsAndWindowsThatTheyExcuse`.

**What it showed (simulated).** Four failover scenarios lose over 2% of their audio after the first second, and are marked as expected failures. Three of them also fail the
old rule if they are made longer. Of 500 new seeds without options none broke a promise; 622 gaps had no path, and 1,489 windows were excused.

**Cost.** 28 more seeds and one more scenario in CI.

**What remains.** The share is still not judged in the second after any event or the 400 ms before it, even an unrelated one. A relay under a CPU event is still no path.

## Hidden failures in CI

`tests/known_issues/` now plays the former `known_breaches/`, a scenario for each open bug that has one, and the failing seeds of five regression scenarios.
A crash, or a violation that the file does not name, fails such a test. CI's summary lists expected failures, unexpected passes and skipped tests.

A model-run test put the old values back into the tests that had been loosened:

| Test | With its old values |
|---|---|
| `StreamLinkTest.StalledVideo*`, 600 ms | Passes |
| `CpuShortage.OverloadShedsTheNewestCalls*`, 550% | Fails: 40% of calls are whole, against 45%. That is K110, which is open. |
| `CpuBudgetTest.ShedsCallsWhileAllTheirPacketsExpire`, 10 intervals | Fails. The commit that doubled it added a test that a long stall sheds nothing. |
| `PlacementTest.BusyRegionEvensOutCpuLoad*`, 300 calls | Fails, because a busy relay now gets only what its spare CPU holds. A newer test asserts that. |
| Four scenarios of the independent check | Simulated without a violation. No test on real processes has their greedy senders, marginal loss, or one-way cuts without a detour. |

`KernelQueueTest/Tls` failed 3 of 36 runs on overloaded cores, each with all audio and half of video0. In two traced failures, the measurement of
the new capacity went on through a stall of TCP's video stream, fell from 465 to 325 and 88 kbit/s, and shed video0 for a while. Ending the measurement
when the first layer is shed did not help: 5 of 72 runs failed, with twice as many at once. It was not kept.

`EmulatedDatagrams.ReportsItsOwnLateness` failed once in CI, and in 1 of 500 runs on one core. By reading, it sent before the kernel had enabled receive
timestamps. With a wait before the send, 0 of 500 runs failed. A second model found it as strict.

The run of `severe_cpu_shortage` that did not finish has not been examined.

## Traces of `KernelQueueTest/Tls` (open)

On four cores that also ran simulations, 1 of 48 runs failed with 16 at once, by a failover. With about 30 at once, 21 of 139 failed, nearly all by video0 alone. The traces show three ways:

- Audio on its own stream meets a steady queue of about 45 ms, so no measurement starts while video stalls. The collapse then leaves audio only.
- The limit for shared links falls to about 65 kbit/s, probably because datagrams that TCP delays count as lost. It takes over 3 s to grow back.
- The queue keeps growing after a correct measurement, and the capacity falls to about the audio's rate.

Three changes were tried together: a reset of a video stream whose backlog exceeds the deadline, an end of the shared limit at a collapse, and no new measurement while only audio is sent into a draining queue.
2 of 42 runs failed, against 5 of 42 beside them. That may be chance, and their cost on lossy links was not measured, so they were not kept.

## `thin_link_audio_only` depends on its seed

All figures are simulated. In five traced failures, a backoff with few datagrams took the policer's overflow for 22 to 45% of random loss. Copies then sent up to three times the capacity for seconds.
Testing that verdict again once the loss rose with the send rate left 3 of 100 seeds failing, against 7. That may be chance, and it changes every lossy trunk, so it was not kept.
A wider rule left 2, but lowered audio at 50% of random loss from 99.5 to 98.7%.
