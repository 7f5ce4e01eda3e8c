# K1021: a degraded participant was healthy in the event stream

**Found by** a model-run check of a recorded mesh, on real processes: 5 spans of 2.5 to 5.4 s in two runs, each after a reopening.

**Cause.** A control node writes a recovery for a degraded participant that [opens the call again](K709-healthy-caller-stays-degraded.md), and dates it one report interval back.
If the new session's own degradation had an earlier time, that recovery ended it. [K1020](K1020-events-are-early-by-the-slew-since-boot.md) made this common. A report that waits for the answer to the previous one suffices too.

**Fix.** A relay lists no opening whose first heartbeat is degraded, because that status can be held for a later report. A control node writes no recovery if the report has a status of that participant.

**Cost.** None measured.

**Tests.** `StatusChangeTest.DegradedOpeningIsNotListedAsHealthy` and `TurnCallerMonitorTest.OpeningDoesNotEndADegradationOfTheSameReport`, which failed without the fix.
