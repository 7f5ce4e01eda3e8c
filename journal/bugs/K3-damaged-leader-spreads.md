# K3: damage on the leader's disk replaced every intact copy

Found by a model-run test of the storage. After one flipped bit and a rolling restart, 5,500 of 5,500 calls were
unreadable (`storage/damaged_leader_database_spreads.py`).

## Cause

A node verified batches only while it loaded them, and a joiner was promoted, and deleted its old data, before it had
read the new copy.

## Fix

- `LedgerAuditor` reads and verifies the whole stored log after each start of etcd, every 10 minutes, and when a peer
  reports damage. A damaged leader then hands over and is replaced.
- A learner is verified through range requests, the only reads that etcd allows it. Only then is `etcd.previous` deleted
  and the learner promoted. A repeated join deletes the unverified copy instead, and a full restart uses `etcd.previous`
  if its replacement never voted.
- A join no longer deletes the old data to make space.
- `recover` accepts a cluster that has a quorum but no readable ledger.

## Test

`DamagedDiskTest.DamageInTheRunningLeadersDatabaseIsFoundWhenANodeCopiesIt` and
`IntactCopySurvivesAJoinFromDamagedNodesAndRecoverUsesIt`.

## Cost

A join reads the log twice, and needs space for both copies. A node without that space waits and says so.

## Rejected

Verifying on the leader before every join would add that read to the leader's load in each rolling restart.

## Test of the fix

A model-run test flipped a bit in the claim's key, not its value (`storage_fixes/damaged_key_name_spreads.py`). The
running leader still found the claim through etcd's index in memory, but its copies lacked it and rejected every append.
The verification now checks stored keys, and requires a claim for a log that is not empty. The test is
`DamagedDiskTest.DamagedKeyInTheRunningLeadersDatabaseIsFoundWhenANodeCopiesIt`.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Flipped a bit in a key's name on the running leader. Its verification passes, and a restarted follower never stays
  joined; one of five rolling restarts lost three calls.
- With a damaged key on the running leader, a rolling restart now completes and keeps all 10,509 calls.
