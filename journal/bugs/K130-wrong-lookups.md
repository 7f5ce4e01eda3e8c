# K130: A lookup showed a live call as ended, or the wrong hops, and cut links vanished

Found by a model-run test of the operator's tools and a model-run test of the dashboard. After a failover, `call` listed
other calls' hops. Without a leader, it showed an earlier call of the same ID with exit status 0. A cut relay's trunks
and a dead region's links left the views.

## Cause

Hops were guessed from the relays that last listed the call. Any failure fell back to the records. Relays stop listing a
trunk that stays down.

## Fix

The hops are those of the callers' own routes, and a shed layer is a finding only if the call has it. Without a leader,
both lookups say that the live state is unknown, and the command exits with 1. Former trunks of a dead or isolated
relay, and the links of a dead region, are shown as down. So is any former trunk that one of its ends still dials, which
load reports now say. Listing every former trunk would be wrong, because relays close those that they do not need.

If a relay that may have a caller has no current report, the lookup says that the caller's state is unknown, and omits
that relay's old trunk figures. `links` and `routes` name such a relay.

Only relays remembered their links, so one that was cut while all its relays restarted counted as never linked: last in
`links`, without its trunks, and absent from the dashboard. Each control node now keeps a `TrunkHistory` in a file, and
extends the reports with it. Reports list every neighbour that is being dialled. That list alone would not do, because
relays also dial across regions that have no link.

A new or erased node still had no history. Each node now adds every other node's after its start, which also covers an old
disk. The ledger would need a new batch format and a quorum, which the views do without. Deleting the file no longer forgets
a link, so an empty file does, one node at a time.

## Test

`MeshViewTest.CutLinkAndItsTrunksStayAsDownAfterItsRelaysRestart` was an expected failure.
`UpTest.a_cut_link_is_told_from_regions_that_were_never_linked` now restarts every relay and control node during the cut.
`TrunkHistoryTest` erases a node, and failed before the exchange.

`MeshViewTest` in tests/control, `CallRecordTest.LookupWithoutALeaderDoesNotClaimThatTheCallHasEnded` and
`DashboardTest`. The original cases are `operator/call_lists_wrong_hops_after_failover.py`, `links_omits_cut_trunks.py`
and `call_shows_live_call_as_ended.py`.

## Cost and limits

`links` and `routes` exit with 1 while a running relay does not report.

The history costs each control node a snapshot of the mesh every 2 s, and a synced write when it changes. A link that is
gone for good now stays listed as down; the runbook says how to forget it. A link that no control node's disk records
counts as never linked. Admission does not use the history. A trunk known only from it has a delay of 0.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- In Chromium and the commands, on a real cluster, hops after a failover, a dead region's links and a lookup without a
  leader were right. If a running relay's reports are blocked, the lookup counts its caller as not attached and links
  omits its rows without a note, as in the previous release.
- Silent callers show in `status`, and a cut trunk in `/v1/mesh`. The part on unreporting relays was read only.
- Erased nodes relearn cut links, also beside a node of 0.2.0. A forgotten link returns if a node restarts before all
  files are emptied; the runbook says so.
