# K172: the window of missing audio stays stale after a long outage

## How it showed

A model-run review of the receiver found it by reading. It was not observed on real processes.

## Cause

After over 32,768 missed packets, or 11 minutes, new sequence numbers appeared older than the window of `PeerTracker`. It then noticed
no loss for up to 11 more minutes, so a lossy path started no failover.

## Fix

The window starts anew after a minute of silence.

## Test

`PeerTrackerTest.AudioLossIsDetectedAfterAnOutageOfOverHalfTheSequenceRange` fails without the fix.

## Cost

None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- After an outage of 345 s, with about 34,500 missed packets, audio resumed within 200 ms with correct counts and no
  duplicate or late packet. Both callers then left a lossy primary. No build without the fix was compared.
