# K124: ringing time counts as lost audio

## How it showed

A model-run test of media: a call with all its audio on time had a record of 58.7%, 4 bad windows and a gap of 10.9 s
(`media/ringing_counted_as_loss.py`).

## Cause

Before the first contact, time without a route counts as an outage. It stayed in the counts even when the peer turned
out to have joined later.

## Fix

Loss, gap and bad windows before the first contact now derive from one duration, `get_initial_outage`. It is the blocked
time only until the peer's start is known.

## Test

`CallStatisticsTest.CutBeforeThePeerJoinsIsNoLoss` fails without the fix.

## Cost

None. A relay's counters cannot decrease, so they make up for the estimate over the following seconds.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Ringing time counted as loss once the callee's first relay was drained, through the fix of K119. It was then fixed,
  and passes.
