# K499: the event stream lost ended calls although one node ran throughout

After a crash of two control nodes of three, the third restarts its etcd and reloads its ledger. A call's event is due up to 15 s after its deletion.
The node discarded every event that fell due during the reload, and the replay of a deletion cancelled its event too. The reader did get `has_gap`.

Such events now go to the end of the old chain, and a replay leaves a due event alone. Real processes, one run each, with about 20 deletions a second:

| Fault | Missing before | After |
|---|---|---|
| The leader and a follower crash; both followers crash | 160 of 702 and 174 of 778 | 0 of 608 and 1 of 578 |
| Isolation from the relays, a pause of two, a partition, then a crash of two | 102 of 1,201 events | 0 of 894 |

The gap is still reported, and the one missing event shows that it must be: a node cannot tell which deletions of the reloaded log are new to it.
Taking those after its last applied batch was rejected without a trial, because `recover` can replace the batches before that one too.

Tests: `EventLogTest.LastNodeKeepsTheEventsThatAreDueWhileItsLedgerReloads`, `CallHistoryTest.EventOfADeletionSurvivesAReloadOfTheLedger`.
