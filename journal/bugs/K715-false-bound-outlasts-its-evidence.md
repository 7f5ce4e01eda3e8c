# K715: a false bound outlasted a correction, or arose just after a standstill

**Found by** reasoning in [K611](K611-trunks-without-a-baseline.md) and [K250](K250-live-migration.md), and shown on real processes by a model-run test.

## After a correction

**How it showed.** A region's kernels were 80 ms behind from their boot. 8 s after their correction, running calls still delivered 547 packets of 435 ms.

**Cause.** A trunk kept its narrow claim from before a step until drift had widened it, and the receiver kept the credit even after the trunk had withdrawn it.
Both took the earlier time for the true one. A correction and a false step have the same timestamps.

**Fix.** A trunk covers both times at once, if causality allows the new one. `CreditMonitor` lowers a receiver's retained credit by what its route withdraws. It waits 4.7 s, and ignores
a route whose proven bound has just fallen: without that, four `StandstillTest` cases lost their credit to a transient. A baseline has the time before the steps, since one that covered both would confirm either.

**Tests.** `CorrectionOfAFalseKernelReachesRunningAndNewCallsThatNeedCredit`, on a trunk of 480 ms round trip, and `BaselineThatArrivesLateEndsTheFalseCreditOfARunningCall`.

**Cost.** A step that is smaller than a trunk's delays now costs its size at once, in one direction, until the other end takes it too or an hour has passed. Before, that cost grew by 0.2 ms a second.
Three tests asserted the slower growth, and now allow the step's size.

**The wait left packets late.** They stayed late for about 6 s after the correction, and for good if the call changed its route or lost a translation in that time. That fits the 2 late packets of one run of `corrected_clock` on an overloaded host, which
did not repeat. The receiver waited because it could not tell a withdrawal from a link's transient cover. A trunk now reports the difference: for 1 s after an announced step or a new dispute, it does not add the lost credit to the margin.
A receiver drops credit at once if it falls while the margin does not rise. Relays of 0.3.0 raise the margin, so the wait remains for their trunks. The two tests check each packet again from 3 and 4 s after the evidence, and
`CorrectionReachesACallThatChangesItsRouteSoonAfterIt` is new. All three fail without the change.

The first version set the margin to zero in that second. A restarted relay then dropped the audio of calls that live on a retained bound: 12 of 12 seeds of one searched scenario failed, against 0. With the earlier margin kept, none does, and
400 seeds of `search-faults --unreported-clock-faults` fail on the same 7 as before.

**What remains.** A receiver keeps its credit across a reboot or a silence of its route, so a correction by a reboot reaches running calls only by drift.

## After a standstill

**How it showed.** Calls that started just after a relay's standstill of 200 ms delivered 79 packets of up to 455 ms.

**Cause.** The receiver's new link had the new offset, and the sender's link the old one.

**Fix.** `StandstillDetector` finds that the audio of most callers of a worker arrives earlier than in the last second, or learns of the standstill from the trunks. For 3.5 s the relay then
lowers the offset of each packet that leaves on a new link. The test is `StandstillDetectorTest`.

**Cost.** On a worker with one caller, a queue that drains after a second looks the same, and costs a caller that has just joined that much for 3.5 s.

**What remains.** Without callers that send, only the trunks find the standstill, and a call that starts before that can have a false bound until then. The property test allows that.

## What the property test found

Each of these gave false bounds in `StandstillsOfRelaysGiveNoFalseBound`, which had 32 in its first 400 cases.

| Cause | Change |
|---|---|
| A report that had followed the standstill covered the old offset only at the midpoint | While a move is covered and the wall clocks have changed, the claim widens by twice the move. Doing so after every move took the credit from true clocks whose route had changed. |
| The claim compared only exchanges with the least round trip, so it missed a standstill on a lengthened route | It also compares exchanges that repeat each other |
| Exchanges that span a standstill spoiled the reference of the link's bounds | Any three consecutive ones of the last six serve |
| Two standstills added up to a wrong rate, whose translation covers no move | A jump between two exchanges is no rate |
| A real standstill cancelled one that a route change had imitated | Both are covered |

37 of 20,000 new cases still had a false bound. A line for each change of a trunk's bounds, relative to the true offset, showed these causes:

| Cause | Change |
|---|---|
| Two route changes or standstills within 32 exchanges counted as jitter, so the next standstill stayed hidden within a lengthened route | A sample that has the width of a stable one and another offset is a *shift*, with a threshold that needs 12 such distances to rise |
| The claim had its own detection. An exchange that spanned the standstill replaced its reference, or it had none yet on a new route. | It also records each shift, less what it has recorded since that reference |
| An exchange that spans a standstill shows only a part of it, so covering the measured move missed the earlier offset | The link keeps its earlier bounds and its earlier claim for 3.5 s |
| The parts of one standstill, or a route change and two standstills, passed as a wrong rate | A displacement that exceeds the time since the last exchange is a jump, and consecutive rates must agree within a factor of 5 |
| A standstill that would have cancelled an earlier step was forgotten when that step was undone | It counts then |

`StandstillsBesideOtherChangesGiveNoFalseBound` has 20 of the 21 cases of seeds 200000 to 211999 that had a false bound before, and one that a later run found.

Two attempts failed. Taking any two equal samples as stable raised `QueuesThatVary*` from 3 to 239 costly seconds, and named 3 of 400 jittery clocks; a stable route now needs 0.7 s and eight earlier samples.
Giving the claim its replaced references alone left 12 false bounds in 2,400 cases with three times as many standstills, against 6 in 3,000 with the shared detection.

A trunk that was younger than eight exchanges missed a standstill after a reboot (seed 613011); four samples that agree now suffice.

Before that last change, 6 of 15,000 new cases had a false bound, where the earlier code has about 26. By their histories, three of the others are a standstill that undoes a route change with the same round trip.
That has the timestamps of the returning route (`UndecidableStandstillTest`), and covering it would cost every such route its shift for an hour. Two are standstills of 20 ms, which are within the tolerances of two measurements.

With all changes, 3 of 30,000 new cases have a false bound: seeds 1007054 (1.4 ms), 1012440 (3 ms) and 1018538 (35 ms). They were not traced. 20,400 new cases with moves of callers' clocks have none.

The cost: more route changes that keep the round trip count as a standstill. 41 of 2,400 cases with true clocks end without credit for that, against 35.

Widening all trunks of a relay by the standstill that one had proven was tried and made it worse, with 80 false bounds in 2,400 cases against 29.

## What a model-run test of the fix found

- With a wait of 1.2 s, a route change from 190/190 to 160/220 ms gave a gap of 2.3 s, because the link gives less credit while it covers the move. The wait now outlasts that cover (`RouteChangeThatImitatesAStandstill*`).
- **Open.** A false step of 200 ms silences one direction of running calls on a trunk of 250 ms, for up to an hour; 219f7c06 keeps them at first. It has the timestamps of a correction on a trunk of 450 and 50 ms, whose
  packets are all late, so promise 1 decides. `FalseStepCostsARunningCallAtMostItsSize` is its expected failure. The tester judged the three changed tests to be weaker in cost, which they were.

## No protocol can keep that call

| | Trunk | Second kernel's error | Packet's age |
|---|---|---|---|
| A | 250 and 250 ms | 0, then +200 ms | 290 ms |
| B | 450 and 50 ms | -200 ms, then 0 | 490 ms |

In B, let the second region and its caller do everything 200 ms later than in A, with monotonic clocks that are 200 ms further behind. Each message then leaves and arrives at the same readings of all clocks, and the kernel steps at the same reading.
So the receiver decides alike in both. After the step, all of B's kernels are true, so no assumption excuses a late packet there, and A's packets must be discarded too. `UndecidableStepTest` plays both.

The argument needs the step to make the packet older, and causality to allow the new time on all trunks. Everything else is decidable, and the three tests have their limits of 0.3.0 for it again:

| Test | Pays for the step | Has the limit of 0.3.0 |
|---|---|---|
| `StepOfOneRegionIsCovered...` | +20 and +100 ms | The four other steps |
| `StepThatAllRegionsTakeInTurn...` | One direction, for the three steps that causality allows | The other direction, and the three large steps |
| `AllRelaysRestartWithWrongWallClocks...` | +8 ms | The nine other errors |

A step that a trunk to a near region refutes costs long calls nothing (`FalseStepThatANearRegionRefutes...`).
