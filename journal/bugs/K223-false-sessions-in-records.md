# K223: Call records had overlong sessions and needless failovers

Found by a model-run check of callers' records against the promises (`record3/false_sessions_in_records.py`). A call of 19 s
had sessions of 17 and 12 s. A second instance that was opened within 5 s gave a failover in 12 of 20 calls.

## Cause

A primary that the caller could not reach ended its session only when it heard of the move.

If a relay could not yet order two instances (K21-one-ticket-two-processes.md), it closed the attached session without a
message. That instance took this for a failure, and moved to its standby before it was told to stop.

## Fix

A move that is heard over 1 s after the last heartbeat ends the session at that heartbeat.

An unordered session stays open for up to 4 s, and the relay drops all but its heartbeats and media. The next one repeats the
comparison, as a redial did.

## What failed

Leaving that session fully working let its close give the peer `call_ended`. Ignoring its close kept the closing instance
waiting, so a close now ends the session without telling the peer.

## Test

`SessionRecorderTest.MoveThatIsHeardLateDoesNotExtendTheSession` and `ParticipantTest.ReplacementWithinSecondsCountsNoFailover`
fail without the fix. `ClosingTheOlderInstanceJustAfterItsReplacementKeepsTheCall` failed with the first attempt.

## Cost and limits

The peer can hear both instances until that heartbeat. Dropping the media too cost the newer one up to 320 ms if the older connected late
(`cpu_fixes3/instances/two_instances.py`, `NewerInstanceLosesNoSentAudioWhenTheOlderConnectsLate`). A former primary whose first news after a cut is the close still ends its session then.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- An older instance that connected late dropped up to 320 ms of the newer one's audio; the repair passed 90 calls. Its
  packets also made the peer count 15 to 20 packets twice, which is fixed
  (`FlowReceiverTest.PacketsOfAnotherInstance...`); 2 of 10 calls still count two.
