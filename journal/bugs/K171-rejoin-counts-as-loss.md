# K171: a peer's close and rejoin counts as loss

## How it showed

In a model-run test on real processes, a peer closed the call and opened it again 3 s later. The other caller's quality record had a bad
window and a video freeze, without any fault (`call_fixes/rejoin_counts_as_bad_window.py`).

## Cause

At the rejoin, the receiver assumed that the peer had kept sending until its close was noticed here. That added a packet or two to each
layer that were never sent. They made the absence a freeze, and exceeded 2% of a window that held little audio.

## Fix

No packets are assumed if the counts were current at the close. That is the rule by which the statistics already count during the
absence.

## Test

`CallStatisticsTest.CloseAndRejoinOfThePeerIsNoLoss` has 13 lost packets per layer, 4 bad windows and 9 freezes without the fix.

## Cost

None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Closing and rejoining over UDP, over TLS, at 30% loss and with the primary cut off gave the other caller no bad window
  or freeze.
