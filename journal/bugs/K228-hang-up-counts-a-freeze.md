# K228: a hang-up counted as a video freeze

Found by a model-run test of the clients. Without any fault, 111 of 512 call records had a freeze, and 14 on 0.2.0.

## Cause

The last video packet is often still unsent at the close. 500 ms later, the peer had a missing packet and no delivery.

## Fix

The time after the end of the call does not count toward a freeze.

## Test

`ReceptionMonitorTest.LostLastVideoPacketIsAFreezeOnlyIfTheCallGoesOn` fails without the fix.

## Cost

None measured.
