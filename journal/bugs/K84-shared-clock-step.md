# K84: a step of all relays' clocks interrupted the calls minutes later

**Found by** a model-run test of clocks (`clocks/shared_clock_step.py`).

**Symptom.** 150 s after a step of -1 s, as at a leap second, flows had gaps of up to 1,760 ms.

**Cause.** The two callers learn of the new time at different moments. Until both have, no packet on mesh time is provable, and relays take stamps on the old time for expired.

**Fix.** A relay flags its clock samples from 10 s before it follows a shared step until 10 s after, and for 10 s after it gains a proof at another time. It drops no packet as
expired meanwhile. Callers that see the flag offer their clocks, which no step affects, and keep using them until it ends. The flag is a spare bit of `RelayNotice`.

| Longest gap, simulated | Before | After |
|---|---|---|
| -1 s | 1,740 ms | 21 ms |
| +1 s | 1,880 ms | 21 ms |
| -1 h | 780 ms | 21 ms |
| +1 h | 440 ms | 21 ms |
| NTP reaches a mesh that is 700 ms behind | 380 ms | 21 ms |

**What failed.** The first version assumed a symmetric path, and never went back to mesh time during the flag. The fault search showed it: the scenarios of seeds 51001254 and 51001670
of `--clock-faults` failed on 17 and 22 of 24 seeds, against 0 and 2 on ec7ab6e. Offers now carry each side's cost, and the round trip is checked for each stamp. The second scenario then
still failed on 24 of 60, because a replaced offered clock discarded the peer's bound from a shorter route. Offers now also relate the new clock to the previous one: 4 of 60, as on ec7ab6e.

**Test.** `shared_clock_step_*.toml` and `ntp_reaches_a_slow_mesh.toml`. In the original case the longest gap is 41 ms (real processes).

**Cost.** Five offers a second for 20 s, and less time for repair while the peer's clock is used.

**Long calls.** The peer's clock costs the return delay, so calls with a round trip over about 300 ms first kept their gap. Separate scales for the old and the new mesh time would need an ID on which all
relays agree, and proved unnecessary. During the notice before the step, both callers still have the old time, which proves most of an offer's delay. An offer says so in a spare bit, and the
peer's clock then costs no more than mesh time. In `shared_clock_step_on_a_long_call.toml` the gap falls from 2,240 to 21 ms, and likewise for steps of -60 ms, ±300 ms and +1 s (simulated). Before a step of over 2 s
the relays' intervals do not widen, so callers cannot tell the two sides apart; that gap stays at 360 ms.

The first version used the current bounds until a sample contradicted them. A caller that had joined during the wide intervals narrowed to the new time without a contradiction, and packets of 450 ms
were delivered for 17 s (a model-run test, `call_fixes2/clocks/restart_before_shared_step.py`). Both callers now use a copy of their bounds from before the notice, which
`StampsRemainLowerBoundsIfACallerJoinsJustBeforeASharedStep` checks.

## A peer that reopens just before a small step

A model-run test found that a long call stayed at 0% one way after a step of ±300 ms without notice (`STEP_MS=300 call_fixes2/clocks/shared_step_stops_long_calls.py --unsynchronized --restart`).

**Cause.** The peer's wide samples narrowed without a contradiction, so it reported no step, and the caller kept covering the old time (see K22).

**Fix.** A spare bit of the offer says that its sender has had precise time only briefly. The caller then ends the cover, unless the offer's age contradicts the new time.

**Test.** Both `SmallUnannouncedStepIsAcceptedIf...` fail without it. In the original case, that call resumes 17.3 s after the restart, as with the SDK of ec7ab6e (real processes). The wide intervals take 15 s of that.
500 seeds from 71000001 give the same results before and after with each clock option of `search-faults`, and so do 2,000 from 72000001 with `--unreported-clock-faults`.

**Cost.** If the caller's step is to a false time and the new peer has the true one, a step below the one-way delay is not refuted, and packets can be late as on ec7ab6e.

**What failed.** Another call of that run, whose relay gave a notice, lost 11 s more than on ec7ab6e. The new peer's wide bounds prove the delay of one direction only, so the sum of both costs lets the other
direction bridge too. Denying that proof until the first precise sample removed the gap, but cost 12 s before a step of -300 ms. Adding the bounds' width to the reported cost removed that as well, but 5 packets
were then late at the step back, probably because the sender stamps on the old mesh time after the peer has narrowed to the new one. Neither change was kept. The next section has the fix.

**What remains.** A peer that joins with precise samples of the new time, over 3 s before the caller's relay follows without a notice, looks like one that has kept the old time.
The cover stays until the caller reopens, which `SmallUnannouncedStepIsExpectedToStayCoveredIf...` shows. A time limit on the cover would bring back the late packets of K22 for every call.

## Regions that step at different times

A model-run test found that one direction of a call stayed silent for minutes if regions stepped by 100 ms 15 s apart (`clock_fixes2/hidden_step.py`). ec7ab6e lost 7 s.

| Cause | Fix | Test |
|---|---|---|
| Each relay counted from its own wall clock's step. The later region gave no notice, because its neighbours no longer reported a step by then. | Two spare bits of the probe say that a step is due, and that it is announced. A relay with the same step adopts that schedule, and one without NTP repeats the notice. | `staggered_clock_step_on_a_long_call.toml`: 2,280 ms before, 21 ms now |
| The peer's samples were 145 ms wide, so the step contradicted none. It reported no step, and the caller kept covering the old time. | A caller also reports a step for a minute after both bounds of a sample have moved by 10 ms in one direction, during a notice or at the end of 20 s of wide intervals. | `UnannouncedStepOfBothRelaysIsCoveredBriefly...`, and `ChangingRoundTripOfThePeerIsNotTakenForAStep` against the converse |
| After a reopening, a caller kept using the peer's clock at a high cost until the notice ended. | A spare bit of the offer says that the sender's relay has taken the step. Once both have, the cheaper scale wins. | `LongCallReturnsToMeshTimeAfterTheStep...` |

On real processes the original case now has 100% in every window. With relays of ec7ab6e it loses 17 s, as does that release's SDK. Reopened calls resume when those of ec7ab6e do (`reopen_around_step.py`).
Simulated with delay spikes, a step of -100 ms that one region took 100 s later had 455 late packets (429 on ec7ab6e), and now has none.

`CoversBothScalesBrieflyAfterContradictingSample` is again the test of ec7ab6e, and describes `CallerClock`'s default. A call still asks for the long cover of K22, so the first new test checks the same limit
of 2 s for a call in which both relays step. If only one steps, that limit would admit late packets.

**Cost.** A queue on the access link at just those times can look like a step. If the peer's relay reboots with a false clock within the minute, the peer does not cover it.

**What failed.** Discarding the old samples at the step (see K207) gave calls with two 70 ms access links a gap of 480 ms, because their round trip forbade the peer's clock. That clock is now always used if it
cost nothing before the step. Ending the cover whenever the peer's round trip exceeds the step was rejected unbuilt: a peer that has kept the old time would then pass too.

The first version looked for a shift in every sample, and kept the earlier samples. A model-run test showed late packets from both: a download followed by an upload passed for a step
(`call_fixes3/clocks/queue_looks_like_step.py`), and a caller behind a queue reported a step while it still had the old time (`step_matrix.py` with relays of ec7ab6e). The samples are now discarded at each shift and after
the wide intervals. A queue, or another link after an outage (`outage_hides_announced_step.py`), can hide even the shift. That left the peer covering for good, so such a caller says that it may have missed a step. `DownloadAndThenUpload...` and `SamplesFromBeforeAQueueDoNotOutlastAStepWithoutNotice` check these.
An outvoted relay steps without wide intervals, so behind a queue, or without any notice, a small step of such a relay can still go unreported.
Relays keep their own schedules if some run ec7ab6e or a neighbour never steps. A call near the deadline then lost one direction for the 15 s between its relays' steps, where the older SDKs lost 0 to 16 s and that of ec7ab6e had late packets.

**A region that stays behind.** A notice made a caller give up the old time, although its peer's relay might never follow. With a step of -100 ms and delay spikes, 422 packets were late (446 on ec7ab6e; simulated).
The cover now ends only on the peer's word, as after a step without notice, and none is late: `running_calls_outlive_a_partial_clock_step.toml` and `AnnouncedStepStaysCoveredIf...`. That first gave a gap of
12 s, because the covered bounds made the peer's clock seem affordable; it is no longer chosen by that estimate if only one primary steps. Late packets also remained if a delayed sample replaced the old ones without contradicting them, so the next samples are compared with those too (`AnnouncedStepStaysCoveredIfItsFirstSampleIsDelayed`).

**What remains.** A region that steps only after the others have followed, or never, splits the mesh. If it is outvoted, its long calls have no audio until its wall clocks step
(`late_clock_step_on_a_long_call.toml`). If the step is less than its delay to the others, it keeps the old time; see the next section. A caller that opens during the 30 s of wide intervals has only those, so one direction of a long call is silent until the step, as on ec7ab6e.
If it opens in the last 10 s before a step back, so is the other, which ec7ab6e delivered (`LongCallIsExpectedToLoseAudioUntilAStepBack...`). Mesh time would admit late packets there if the two relays stepped over 1.5 s apart.
Relating the clocks by the new caller's wide bounds is safe only if its relay says that they precede the step, and `RelayNotice` has no spare bit left.
`LongCallIsExpectedToLoseOneDirectionBetween...` shows the silence between staggered steps, which is the cost of covering both times.

## A distant region that misses a small step

**Cause.** No vote shows a step that is less than the delay, and a later call has no memory of it. The probes did report the step as due.

**Fix.** A relay whose own time has not changed for 110 s records such a report, and gives its callers an interval that covers both times.

**Test.** `distant_region_misses_a_small_clock_step.toml` had 20 late packets, as on ec7ab6e, and now has none (simulated). `DistantRelayCoversASmallSharedStep...` fails without the fix.

**What failed.** Alone, that gave `running_calls_outlive_a_partial_clock_step.toml` a gap: the wide primary no longer ruled out the peer's clock. A caller that covers two times now adds their distance to the cost in its offers.

**Cost.** On a path of 210 ms, steps of 100 ms cost under 0.1 point of audio. With one of 180 ms, which already silenced one direction, a call opened in the 35 s before the step had 61 to 69% of the run's audio in place of 75 to 86%.
If that step was undone in time, such a call could have a gap of 17 s where it had none.

**What remains** (reasoned). The record is not saved across a restart, and expires when drift reaches the new time. A caller that holds samples from before the record still has only the old time, which matters if its peer reopens.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Stepped all relays by -3 s, -1 s, 0.3 s and 1 h, with paused, muted, reopening, lossy and TLS callers. No packet was
  late or duplicated, and calls that were neither paused nor reopened lost none.
- Found to be worse than 0.2.0: if regions step by 100 ms 15 s apart, and one caller's samples are wider than the
  step, one direction stays silent for minutes. Releasing the old time sooner would admit late packets.
- All 20 calls that reopened around steps of 300 ms recovered, with no late packet.
- Found two regressions, which were then repaired: a caller that was offline throughout a step's notice heard nothing
  afterwards, and a change of queues counted as a step, after which a false reboot gave late packets. The restored unit
  test guarded less than on 0.2.0, so another was added.

## Report of its latest tester

- Since relays cover a missed step, the restart of one in that region gave a running call 71 late packets after a step of -180 ms, against none before. A long call opened
  after a step of 150 ms had no audio in one direction, against 88% (one real run each). The cover stays, because without it the missed step alone makes packets of new calls late.
