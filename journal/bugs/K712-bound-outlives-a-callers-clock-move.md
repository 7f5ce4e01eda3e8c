# K712: a receiver's bound outlived a move of a caller's clock

**Found by** a model-run test of the deadline proof, on real processes.

**How it showed.** After a receiver's clock had stood still for 1 s, every packet of 475 ms was delivered, even minutes later. A suspension of either caller
that the kernel miscounted by 0.3 s did the same.

**Cause.** The links noticed the move, and told nobody. These keep or pass on a bound:

| Holder | Before | Now |
|---|---|---|
| The link that measures the move | Missed it if its delay had grown earlier, because the moved sample still contained the retained bounds | Compares each sample with three recent ones too |
| The caller's other links | Stale until their own exchange | Widened by `CallClock::move_sum` |
| The receiver's retained bounds | Lowered only to the least age of the call, which stale translations had reduced to about 0 | Lowered by the move. An age counts as the least only after its route has had 3.9 s to correct it, which also serves senders of 0.3.0. |
| Packets in the receiver's queue | Kept their proof | Aged by the move, and discarded if a later packet contradicts its own translation |
| The peer's retained bounds, if the sender's clock gains time | Not told | The sender sets the header's wrong-rate code for 2 s, and for longer while the peer may miss it. Receivers of 0.3.0 obey it too. |
| A TURN participant's receiver | Not told | Lowered by the standstills that its relay's trunks measure |

After a suspension, media waits for a new exchange, and any change of a delay since the last one counts as an error of the clock. If the link that answers first did not exist
before, the error is unknown and all retained bounds end. Linux tells a suspension from a pause; elsewhere any 1 s without a poll counts as one. A gateway uses the same client.

**Tests.** `CallerClockErrorTest`, `AccessClockTest`, `FlowClockTest.StaleTranslations*`, two of `FlowReceiverTest`, and
`RandomClockFaultTest.MovesOfCallersClocksGiveNoFalseBound`. With the detection against recent samples, the report of moves, the restart after a suspension or the confirmed
age switched off in turn, at least one of them fails. The three original cases deliver no late packet.

**Cost.** After a suspension, media waits for one round trip to a relay. A call whose route gives no credit lives on its retained bound, and loses it if a
caller's clock has moved, or if no link spans a suspension. For 2 s after a sender's jump its headers are not compressed.

**What failed.** At first, a move on any link counted. A route change on the way to a standby in another region imitates one, and lowered the bounds of
a healthy primary: 11 of 60 simulated seeds of one searched scenario fell under 98%, against 0 before. A standby's move now counts only if it becomes the primary
before the old primary has had another exchange: 0 of 60.

A model-run test of the first fix had no late packet in 26 standstills and miscounted suspensions, and found two more regressions on real processes. Its scripts for both now pass.

| Regression | Cause | Change | Test |
|---|---|---|---|
| A pause of 1.2 s behind standing queues of 120 ms silenced a long call | Every pause counted as a suspension, and the new sample was compared with the best bounds | It is compared with the last sample, and only after a real suspension | `SuspensionBehindStandingQueuesKeepsTheBounds`, `CallClockTest` |
| Queues that vary in both directions left 5 of 16 callers under 98% | Three samples underestimate such a link's variation | The threshold also has the fourth longest of 32 distances between samples | `QueuesThatVary*`: 238 of 2,000 seconds had a raised cost, and now 3 |

In 2 of 20,000 random cases, a sender's clock had gained time, and a packet lost the notice of that together with its translation, on a link that was not measured yet. The receiver then applied its retained bound. A relay or a receiver
now drops such media, which could not have been proven either way. `OvercountedSuspensionOfTheSenderGivesNoFalseBoundOnAnUnmeasuredLink` has a bound that is false by 54 ms without that. A relay of 0.3.0 still forwards such packets.

In 2 of 15,000 further cases, one delay of a link fell and the other rose during a miscounted suspension, which hid the error from the comparison with the last sample. After such a change, the move now also covers the distance to the link's best bounds.
That can charge a standing queue once more after a suspension. `MiscountedSuspensionsBesideOtherChanges...` has both cases, which were false by 35 and 75 ms.

**What remains.** A standstill of under four times the usual change of a link's delays is not found, if it fits within the link's queue. Between a receiver's standstill and its next exchange, the timestamps are those of a queue that has drained. Let the first packets that it reads have waited for *P*
in a world with a standstill, and in another let them arrive as a burst, after a queue of *P* has drained. The first of them has the same stamps in both, and in a third world
without any fault. The property test allows an error of *P* for that time, and no more.

**Open,** from a second model-run test: a correctly counted suspension that resumes behind a new queue of 150 ms each way silences a long call while the queue stands, which 219f7c06 does not. The timestamps are those
of a miscounted suspension with the whole queue in one direction. The expected failure is `QueueThatAppearsDuringASuspensionCostsAtMostItsDelay`.

No protocol can keep that call:

| | Suspension | Uplink and downlink after it | Packet's age |
|---|---|---|---|
| A | 1.2 s, counted correctly | 170 and 170 ms | 290 ms |
| B | 1.35 s, counted as 1.2 s | 20 and 320 ms | 440 ms |

In B the receiver does everything after its suspension 150 ms later than in A, with a clock that is 150 ms further behind. Each message leaves and arrives at the same readings, on any number of links over that last mile, and the kernel adds the same error
to its wall clock. Promise 1 forbids the delivery in B, and so in A. `UndecidableSuspensionTest` plays both. The cost ends with the first exchange after the uplink's queue has drained.
