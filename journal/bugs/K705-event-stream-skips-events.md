# K705: the event stream skipped events without `has_gap`

Found by a model-run test of the control nodes. A follower whose ledger lagged missed up to 36 of 42 status events. A relay that had dropped
events and then expired gave no gap. The deletion of a restored call gave no event.

**Cause.** A node's log advanced by timers: 3 s for a call to reach its ledger, and 5 s for a report to reach all nodes. The count of dropped
events was compared only with the relay's previous report, which an expiry erases. A second deletion left its entry in the state "taken".

**Fix.**

- A follower reads the log's head linearizably four times a second (`LedgerHeadReader`), and a leader learns the same from each confirmed batch.
  A status change of an unknown call waits until the ledger is known to be newer. After 3 s of that, readers move to another node.
  If the call may have been live at the time of the change, dropping it ends the node's chain.
- A report says which numbered records it holds (`RecordRange`). `RecordCoverage` keeps each relay process's position, apart from the registry, and
  the nodes exchange those positions. A node adopts a peer's position only once it has every record that the peer had, and ends its chain if one stays away for 10 s.
  The 5 s remain only beside relays or nodes of 0.3.0.
- A relay that neighbours reached while it did not report, and that then restarts or expires, is a gap.
- Each deletion makes its entry pending.

Two more causes turned up. A relay counted the records that only one dead node lacked against `pending_status_changes`, so it dropped events
for the healthy nodes too. And a node stored adopted positions only if they changed in the very step in which an idle block was due.

**Cost.** Four etcd reads a second on each follower. The nodes sample each other four times a second in place of once, with about 30 bytes for each relay.

**What failed.** The first version took every late status change of a forgotten call for a loss. A relay repeats records to a new leader
if the former one lacked them, so seeds of `RecordModelTest` gave a gap although one node had no fault. Repeats are now told by their numbers.
It also gave a gap when a neighbour reached an expired relay just before its first report (`RecordCoverageTest`).

A model-run test of the fix restarted a relay in a region that was cut off as a whole, and got no gap: no reporting neighbour had reached it. A relay that returns from
the same silence, or a successor that started well before its first report, now counts as evidence too (`CallHistoryTest.RestartOfARelayBehindAPartitionIsALoss`).

**Left.** A crashed relay's last half second, and everything since the cut if it was cut off alone and does not restart behind the cut. That looks like a crash at the time of the cut.

**Tests.** `RecordModelTest.*` (2,000 seeds of its two random tests passed once; CI runs 40), `CallHistoryTest.StatusChangeWaitsForALaggingLedger`,
`.FirstReportOfARelayThatHasDroppedStatusChangesIsALoss`, `.RestartOfARelayThatRanWithoutReportingIsALoss`, `.SecondDeletionOfARestoredCallIsRecorded`,
`ReportLogTest.NodeThatIsDownCostsTheOthersNoStatusChange`.
