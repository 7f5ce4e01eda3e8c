# K330: a cancelled restart round left a damaged ledger leading for good

`DamagedDiskTest.SoleStartOfADamagedLedgerIsFollowedByThatOfAnIntactOne` failed once on a loaded machine. The round that was to start the intact
disk ended with "a newer round has replaced this one". The next round no longer knew that the damaged disk had only started alone, and started it again.
The other nodes then copied the damaged ledger for ever, and no call was admitted until `recover`.

## First fix, by reading: wrong

A join was skipped if a round had begun since its statuses were fetched. Nobody repeated the test, and it failed again in CI. Ten copies at a time then
failed 3 of 60 runs. A round stops all nodes concurrently, so a node that is already stopped can still see the leader, and start its join after that.

## Cause

The race was only the trigger. Two facts lived in the coordinator's memory of its last plan, which any failed round or crash erased:

- that the damaged disk's commit index came from its start alone, and acknowledges nothing. It is now a file beside the member's log, until the ledger loads.
- that a sole voter with an unreadable ledger needs another round. Every node now derives this from the statuses, so the others do not try to join it.

A join also keeps the round's token until a leader grants it, which replaces the first fix. The known issue of a coordinator that crashes during such a
start had the same cause. A new test kills all nodes at that point.

## Lesson

A process test that fails once has a failure rate. Measure it with parallel copies before and after the fix; that took 90 s.
