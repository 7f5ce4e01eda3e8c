# K241: a PATCH that removed video counted as a freeze

**Found by** a model-run test of the call records, in 3 of 6 calls. 0.2.0 had none.

**Cause** (by reading). The ingress drops video before the sender has its new rates. No delivery followed that loss, so it became a freeze.

**Fix.** A peer's report without an enabled video layer, sent within 500 ms of the last delivery, excuses the packets missed so far.

**Test.** `CallStatisticsTest.LossBeforeVideoIsDisabledIsAFreezeOnlyIfItLasted`. The finder's case has no freeze in 12 calls on real processes.

**Limit.** Below about 2 frames a second, a frame that the PATCH drops is over 500 ms after the last delivery, and still counts.

## Report of its tester

- The fix holds on real processes, and no regression showed.
