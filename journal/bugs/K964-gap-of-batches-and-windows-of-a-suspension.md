# K964: `quality` hid the gap of a sender of batches, and invented bad windows

**Found by** a model-run test of [K736's fix](K736-false-freezes-windows-and-gaps.md).

| How it showed | Cause | Fix |
|---|---|---|
| A gap of under 30 ms for an outage of 6 s, with batches of 200 ms | Only the zero intervals inside a batch were averaged, so the outage looked like a pause. | The packets of a batch share the time until the next. |
| 5 bad windows for 0.6 s of loss before a suspension of 16 s | The missing packets were taken to be spread over the silence. | They are contiguous if the sender has never paused. |

The first fix still gave 5 windows in the tester's script, because it took the mute before the first packet for a pause. The script now gives 2, and a gap of 6.5 s for the batches.

Counting the missing reports, to measure how long the sender ran, was rejected on paper: an offline sender makes none.

**Tests.** `SuspendedSenderTest.LossJustBefore*`, which failed without the fix, and `AudioGapMeterTest.OutageOfASenderOfBatchesCountsWhole`.

**What remains.** After a sender's first pause, its losses in a silence still count as spread, as they are with DTX. If its first pause falls into the outage, too few windows are bad.
