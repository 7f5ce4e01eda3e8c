# K943: `quality` was complete and perfect after the crash of a relay that two TURN participants shared

**Found by** a model-run test of TURN with Firefox and Chromium. `quality` had the last 8 s of 29, with `is_complete` and no loss, although the call had a gap of 6.3 s.

**Cause.** The control nodes learnt of an unreported instance only from the peer, whose own instance had died on the same relay.

**Fix.** Each takeover has a predecessor, so a participant has at least one instance more than takeovers (`count_known_instances`).

**Test.** `CallQualityTest.TakeoverFromAnInstanceThatNoRelayReportsIsPartial`, which failed without the fix. **Cost:** none.

The finder's script passes on real processes with the fix (one run).

**Its tester** saw a partial `quality` after a shared relay's crash.
