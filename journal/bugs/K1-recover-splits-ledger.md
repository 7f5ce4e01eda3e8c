# K1: `recover` from a sole follower split the ledger

Found by a model-run test of the storage. After the documented recovery two nodes led different ledgers, and one more
crash lost 20 of 60 acknowledged calls (`storage/recover_alone_splits_ledger.py`).

## Cause

etcd records a commit only with the next entry, so a follower's database has applied one entry more than its log calls
committed. `--force-new-cluster` drops that entry from the log alone. Joiners replayed the log and stayed one revision
behind. Each member evaluates an append's conditions itself, and those compared revisions, so a committed append
succeeded on one side only.

## Fix

- Before a start alone, the node appends a state record that commits its whole log. The last batch is therefore no
  longer lost either.
- etcd then runs with `--snapshot-count=1` until a snapshot covers that log, and restarts. Joiners get the database and
  never replay the log. A marker file makes an interrupted start begin again.
- Conditions compare the checksummed values of the claim and the head, not revisions. The Raft leader's claim has no
  condition, so it has the same effect on every member.
- Each node compares its last batch with its peers' four times a second. If it is still behind after a linearizable
  read, it has diverged: it stops leading and is replaced.

## Test

`RestoreTest.NodesThatJoinARecoveredFollowerGetItsLedger` and `DamagedDiskTest.MemberThatMissesAppendsIsReplaced`.

## Cost

The supervisor now writes records of etcd's log, as well as reading them. A start alone loads the database twice. Of two
ledgers that had already split under an earlier release, the one with more batches survives.

## Rejected

etcd's `HashKV` needs equal compaction revisions on both members, and compaction runs every 10 s.

## Test of the fix

A model-run test flipped a bit in the claim's key on one disk before a full restart
(`storage_fixes/damaged_claim_key_loses_calls.py`). That member skipped the last appends and led before its first
comparison. Once its log was as long as the others', the heads had equal values, so nothing showed the split. Such a
disk now fails the verification, a member compares itself with the other starters before it leads, and the head has a
chained hash of the batches (`DamagedDiskTest.AppendFailsOnAnotherLogOfTheSameLength`).

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Recovered from a sole follower, let two empty nodes join and killed the survivor, and interrupted starts alone at
  random; no call was lost. After damage to one disk, members with different batches reach equal heads, and that split
  goes unnoticed.
- Damaged the head, its hash, the claim or the index of one database before full restarts under load, and repeated the
  original case; no call was lost and the ledger did not split.
