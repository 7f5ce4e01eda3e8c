# K6: A partition released a live call on a relay that had drained and restarted

Found by a model-run test of admission. A region's only relay got SIGTERM and started again behind a partition. It
carried the call while GET gave 404, and the call ended when the partition healed.

## Cause

A completed drain counted as permanent proof that the relay has no callers.

The same test's lead was confirmed in a unit test: a new leader does not know which relays last listed a call, so it
released one that was on a partitioned relay outside its tickets and regions.

## Fix

A drained relay is no evidence for a call that has it in its tickets or last reports, unless the call is vacant: this
leader admitted it and saw no caller, or saw a caller close it. A region without any reporting relay holds all its
calls. The finder proposed only that last rule, which misses a partition of one host.

A call of an earlier leader that no relay has listed needs a full cycle of reports from every relay that has not
drained. A call whose callers vanished within 15 s of any relay is held by that relay. Letting every dead relay hold
every call was rejected: one of 320 would stop all releases.

## Test

`ReleaseEvidenceTest.DrainedRegionMayHaveRestartedBehindAPartition` in tests/control,
`CallersMayHaveReturnedToADrainedRelayUnlessTheyClosedTheCall` and
`NewLeaderKeepsACallThatMayBeOnAnyRelayBehindAPartition`. The original case is
`admission/partition_releases_call_on_restarted_relay.py`.

## Cost and limits

More abandoned calls stay until a lost relay returns or is removed. A call is still released if both callers move to a
relay outside their tickets and regions over 15 s after that relay lost the mesh and all control nodes.
