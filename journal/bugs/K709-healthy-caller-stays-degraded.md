# K709: a healthy caller stayed `degraded` in the event stream

Found by model-run tests of a recorded mesh and of TURN. A paused relay reported old heartbeats as the newest events. A participant that closed
the call while degraded, and opened it again after 10 s, got no further event.

**Cause.** A status change had the time of its load report. A new session assumed that the stream had its participant as healthy, unless its first heartbeat showed a predecessor.

**Fix.** A change has the time at which the caller sent the heartbeat. A close ends a reported degradation. A session reports its status whenever it learns
that it continues a call, if its instance has had a session before, or if the participant's last session on this relay timed out while degraded.

Ending a degradation at a timeout was rejected, because it would call a vanished participant healthy. Reporting the status of every new session would add two events to each call.

**Cost.** One more event for a degraded close, and up to 32,768 remembered participants on each worker.

**On other relays.** If both applications died and opened the call elsewhere, no relay knew of the old status. A relay now lists each opening in its next load report. The control nodes remember who is degraded (`DegradedCallerTable`),
and write the recovery. That costs one entry of a report for each opening. `TurnCallerMonitorTest.OpeningOnAnotherRelay*` and `StatusChangeTest.HealthyOpeningOnAnotherRelay*` failed without it.

**After a restart of the node.** It has no statuses from before its start, but it has the sessions, from its disk or from the relay. One that timed out and had any degradation now marks its participant.
That can cost one redundant healthy event. `TurnCallerMonitorTest.OpeningAfterARestartEnds*` failed without it.

It also [copies the degraded participants of the other nodes](K946-standby-listing-defeats-the-hold.md#a-restarted-node-asks-the-others). `TurnCallerMonitorTest.OpeningAfterARestartEndsADegradationThatAnother*` and, on real nodes,
`EventStreamTest.OpeningAfterARollingRestart*` failed without that.

**Left.** If all nodes restart at once, and the relay has crashed too or has not yet reported the timeout, nothing tells of the degradation. A healthy event for every opening of a call that is older than the node would cover that,
with up to two million events after each restart at the peak. `TurnCallerMonitorTest.OpeningAfterARestartOfAll*` is the expected failure.

**Tests.** `StatusChangeTest.*`.
