# K40: a lagging follower deposed the leader and never handed over

Found by model-run tests of the storage and of faults reported for similar systems. One full disk then refused every
call (`storage/restarted_follower_deposes_leader.py`, `storage/full_disk_after_takeover.py`,
`storage/slow_follower_takes_leadership.py`, `field/lagging_follower.py`).

## Cause

A follower took its own member's lag, and the undelayed polls of its load, for a stalled leader, and its claim did not
compare the head. Only the Raft leader's node could hand over, and it never took the ledger back.

## Fix

A claim for a stall compares the head, and polls that bring batches do not count. A node with a storage fault waits
twice as long. A healthy Raft leader's node takes the ledger back. `/readyz` and the node's `problem` show a ledger that
is not current.

## Test

`NodeFaultTest.RaftLeaderTakesTheLedgerBackAfterItsProcessWasPaused`.

## Cost

A paused leader's return causes a second change of leader.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The original case of the full disk passes. Random pauses of the control process, of etcd and of both under load gave
  no wrong reply.
