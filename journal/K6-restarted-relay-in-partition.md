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

A relay that is out of contact, drained or not, also holds each call that is not vacant and whose callers may know it.
Callers keep a contact for the whole call, and relays go on offering a region that no trunk reaches. So only a call that
this leader admitted after the loss, while another relay of that region reported, is exempt. The first fix held only
calls that vanished within 15 s of the relay, which missed later moves.

## Test

`ReleaseEvidenceTest.DrainedRegionMayHaveRestartedBehindAPartition` in tests/control,
`CallersMayHaveReturnedToADrainedRelayUnlessTheyClosedTheCall`, `CallersMayMoveTo*` and
`NewLeaderKeepsACallThatMayBeOnAnyRelayBehindAPartition`. The original case is
`admission/partition_releases_call_on_restarted_relay.py`.

## Cost and limits

More abandoned calls stay until a lost relay returns or is removed: while a whole region is lost, every call whose callers
vanished without closing it. A call takes 8 more bytes. The exemption assumes that a relay which reports also has trunks
to the rest of the mesh.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Killed, drained and paused relays and leaders under live and unused calls in three runs. No live call was released,
  and every unused or closed one was. The original case passes.
- The original case passed before the last change to the release rules; that change was read only.
- A rolling restart and a rolling upgrade released every abandoned call within 21 s at an idle timeout of 10 s, and no
  live one. Live calls are still released if they start while a partitioned relay's only sibling is paused for 3 s, and
  later reach only that relay, as in the release.
