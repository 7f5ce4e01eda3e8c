# K100: a standby drops audio one sequence cycle after its last use

## How it showed

A model-run test of the receiver: a second failover, 65,472 to 65,536 packets after the first, lost 8 to 12 packets
(`clocks/failover_after_sequence_wrap.py`).

## Cause

The window that keeps copies off an access link never expired, so new packets matched sequence numbers of the previous
cycle.

## Fix

The window is cleared after 1 s without audio.

## Test

`RecentAudioTest.RefusesACopyButNotTheSameSequenceNumberOneCycleLater`. Without the fix the class has no notion of time,
and refuses the third packet like the second.

## Cost

None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only.
