# K128: slow video counts as freezes

## How it showed

A model-run test of the receiver: 16 and 59 freezes at one frame a second, with every packet delivered
(`clocks/false_video_freezes.py`).

## Cause

The 500 ms counted from the last delivery, so a report that overtook its frame completed a freeze at once.

## Fix

A suspected freeze counts only if its packets are still missing one deadline later. Counting 500 ms from the first known
loss was rejected: a short outage is known only once it has ended.

## Test

`CallStatisticsTest.SlowVideoThatReportsOvertakeHasNoFreeze` fails without the fix.

## Cost

A freeze appears in the counts 400 ms later.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Cuts of 0.8 and 2.5 s gave one freeze each. A peer's plain close and rejoin gives a false freeze and a false bad
  window, as in the release.
