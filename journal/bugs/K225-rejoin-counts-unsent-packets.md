# K225: a rejoin counted packets that were never sent

Found by model-run tests of the clients and of a record. Five of 900 clean rejoins gave an audio call up to 108 lost video packets, or lost audio.

## Cause

A new epoch comes from a new instance or from a change of the time scale. The receiver took it for the latter if its random sequence number was within 128 of the last.

## Fix

An instance numbers its epochs consecutively, and only such an epoch continues the sequence numbers.

## Test

`FlowReceiverTest.OnlyAConsecutiveEpochContinuesTheSequenceNumbers` fails without the fix. The original script passes.

## Cost

When a sender of 0.2.0 changes its time scale, the packets lost at that moment are estimated and not counted.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- 720 redials counted exactly. With a sender of 0.2.0, a clock step that lost 9 packets counted 32.
