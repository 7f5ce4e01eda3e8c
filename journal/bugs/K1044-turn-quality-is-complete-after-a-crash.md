# K1044: a TURN participant's `quality` was complete although a crash had lost a part of it

**Found by** the model-run [rolling restart of four clients](../turn-rolling-restart.md), with crashes. Three of eight participants had `quality.is_complete` true and lacked up to 124 s of the call. The record's own `is_complete` was false.

**Cause.** An SDK keeps its counts across a relay's crash, and a TURN client's are in that relay. Only a takeover or the peer's counts told of the lost instance. A new connection has no takeover, and the peer's counts can be lost too.

**Fix.** A control node that reports the relay's failure also notes the listed instance, which stays missing until a record of it arrives.

**Test.** `TurnCallerMonitorTest.CrashMakesQualityIncomplete*`, which failed without the fix.

**Cost.** One history entry for each call of a failed relay. A control node that restarts afterwards forgets the note.
