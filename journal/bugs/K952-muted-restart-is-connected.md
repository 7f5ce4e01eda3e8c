# K952: a muted caller that restarted in an outage was briefly `connected`

**Found by** a model-run check of a recorded mesh under faults. 8 of 16 callers were `connected` for 49 to 139 ms between `unreachable` and `degraded`.

**Cause.** `connected` waited for the judgement of the missed audio only if the caller had been connected before, or had offered audio of its own.

**Fix.** It also waits for 300 ms after a call that has lacked a relay first hears its peer.

**Test.** `OfflineRestartTest.MutedCallerIsNotConnectedBeforeItIsDegraded`, which failed without the fix.

**Cost.** A call that opens offline is `connected` up to 300 ms later.

The finder's script passes on real processes with the fix (one run).
