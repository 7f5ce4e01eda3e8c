# K20: a muted listener restarts, and both callers stay `connected`

## How it showed

A model-run test of the receiver: 12 to 23 of 250 packets were missed without any status, in 10 of 10 calls
(`clocks/muted_listener_restart.py`). After other restarts, `degraded` lasted 1.8 s in place of 2 s.

## Cause

A restarted caller cannot count what it missed, so its peer reports the restart. The peer did so only if it had
delivered audio of that participant, and counted the 2 s from the restart, not from when it learned of it.

## Fix

A restart is the first report of a new epoch with a short uptime, after any report of an earlier one. The status lasts
2.3 s from then, which leaves the restarted caller 2 s if one report is lost.

## Test

`ParticipantTest.RestartOfAListenerThatNeverSentAudioDegradesBothCallersForTwoSeconds` fails without the fix.

## Cost

`degraded` lasts about 0.5 s longer after a restart.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix and ran the original case, which passes.
