# K1143: an outage of a TURN client was one bad window in its peer's record, however long

**Found by** a model-run test of the clients, in 6 of 6 calls with an outage of 12 s.

**Cause.** `RtpLossMeter` started a window only at a delivery, and charged a whole gap to it.

**Fix.** Its windows follow each other from the first delivery on, and a gap is spread over those that it covers. That has no cost.

**Test.** `TurnFailoverTest.EachWindowOfALongGap*` had 1 window in place of 3 without the fix. The finder's script had 4 with it, in 3 of 3 calls.
