# K706: a record said `is_complete` and lacked sessions

Found by model-run tests of the control nodes, of a recorded mesh and of the runbook. Records had 4 s of a call of 20 s, 2 of 4 sessions, or no
session of a call with audio, after a relay's crash, a node's empty disk, an upgrade or a lost quorum.

**Cause.** Completeness was inferred. Two totals over both participants had to match, so a session after a timeout made up for a missing one.
Reports were checked for gaps only after the last session. And 2 s after a deletion, the relays were assumed to have had its revocation.

**Fix** (`record_completeness.cc`). No SDK changes, so old callers still get complete records.

- Sessions are counted for each participant, by distinct instance and `failover_index`, which the relay takes from the heartbeat.
- At all times since the admission without a known session, no relay that the participant could use may have a `CoverageGap`. A gap comes from a
  missing record number, or from a process that ended without a last report.
- A relay has ended the call's sessions if it has had the leader's replies since before the deletion, or has since listed the call's slice without it.
- The coverage is saved after the sessions in `live-sessions`, with a lower bound on the admission of all live calls. A restart thus keeps records complete, and an empty disk does not.
- `quality.is_complete` is false if the node has missed records from a time outside the known instances.

| Rejected | Why |
|---|---|
| A record at the start of each session | Doubles the records, and gives every live call an entry on every node. A crash still hides the last half second. |
| The admission time in the ledger | A node of 0.3.0 refuses such a record. `expiry_time` is no substitute, because `PATCH` renews it. |
| Requiring all relays to be gapless | One crash among 320 relays would make every record incomplete. |

**What failed.** `RecordModelTest` refuted three drafts: one ignored a session that outlasts the deletion and is lost in a crash, one trusted the peers
to announce a process that this node never heard, and one took a backlog's old slices for current ones.

A model-run test of the fix found two needless incomplete records. Tickets name dead relays as spares, so one crash affected all later calls until the expiry;
a relay that was down at the admission now counts only for a participant without sessions or without a working primary. And a relay that restarted in order after
a deletion needed 8 s of slices, although a new process lists each call at once. Tests: `CallHistoryTest.SpareThatWasDown*`, `.OrderlyRestartOfARelay*`.

**Cost.** More records are incomplete although nothing is missing: those of calls that rang, or were closed, while any relay of their tickets crashed or
was cut off. They come after 15 s. Calls that were live during the upgrade from 0.3.0 are incomplete, in `quality` too, because the old file has no coverage.

**Left.** A caller that searches beyond its region while its own relays are healthy, and whose relay there crashes before its first report, is unknown to all.

**Tests.** `RecordModelTest.*`, `CallHistoryTest.ClosedCallIsIncompleteIfItsRelaysRestartBetweenItsAdmissionAndItsDeletion` (it replaces a test that required
the false answer), `.SessionAfterATimeoutDoesNotMakeUpForAMissingOne`, `.RecordIsIncompleteWhileARelayListsTheDeletedCall`, `CallQualityTest.NodeWithAnEmptyDiskKnowsThatItMayLackAnOpening`.
