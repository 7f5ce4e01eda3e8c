# K964: `quality` hid the gap of a sender of batches, and invented bad windows

**Found by** a model-run test of [K736's fix](K736-false-freezes-windows-and-gaps.md).

| How it showed | Cause | Fix |
|---|---|---|
| A gap of under 30 ms for an outage of 6 s, with batches of 200 ms | Only the zero intervals inside a batch were averaged, so the outage looked like a pause. | The packets of a batch share the time until the next. |
| 5 bad windows for 0.6 s of loss before a suspension of 16 s | The missing packets were taken to be spread over the silence. | They are contiguous if the sender has never paused. |

The first fix still gave 5 windows in the tester's script, because it took the mute before the first packet for a pause. The script now gives 2, and a gap of 6.5 s for the batches.

Counting the missing reports, to measure how long the sender ran, was rejected on paper: an offline sender makes none.

**Tests.** `SuspendedSenderTest.LossJustBefore*`, which failed without the fix, and `AudioGapMeterTest.OutageOfASenderOfBatchesCountsWhole`.

**Cost.** None measured: both fixes only change how the receiver counts.

## A sender that pauses

After a sender's first pause, its losses in a silence counted as spread, as they are with DTX. So 1 s of loss before a suspension of 35 s gave 8 bad windows, and three seconds of speech between two mutes gave 9 in place of 3 (virtual time).

**Fix.** The receiver cannot know when the missing packets were sent, so the sender tells it. For 3 s after an outage, its reports list its last two pauses of at least 5 s (`AudioPauseLog`), and windows that lie within one are withdrawn.

A model-run test of that fix got 6 bad windows if the sender hung up as it returned, so a closing report lists them too. Its script now gets 1.

A running total of the paused time was rejected on paper. It would be in every report, and does not tell one long pause from many short ones, which leave every window bad.

**Cost.** Up to about 25 bytes in a dozen reports after an outage and in the closing ones, and only from a sender that has had such a pause.

**Tests.** `PausingSenderTest`. Its cases of a suspension and of mutes failed without the fix.

## DTX that first starts in an outage

Its packets counted as contiguous, so too few of 7 windows were bad. Reports now give the age of the sender's first short pause, if the peer may have missed it, and the receiver restores the windows.

**Cost.** Up to 6 bytes in the reports of that outage and of the 3 s after it.

**Test.** `PausingSenderTest.EachWindowIsBadIfDtxFirstStartsInAnOutage`, which was an expected failure.

**What remains.** The window in which an outage ends is bad even if the loss was earlier. An SDK of 0.3.0 and a TURN client list no pauses. `MemoryMesh` runs only this release's SDK, so no test shows that.
