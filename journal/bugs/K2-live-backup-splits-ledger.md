# K2: a restore from backups of running nodes split the ledger

Found by a model-run test of the storage. With `wal/` copied 0.6 s before `snap/`, the nodes restarted with two leaders
(`storage/live_backup_splits_ledger.py`).

## Cause

etcd skips every entry up to its database's consistent index. If the log ends before that index, new entries reuse those
indexes, and each member skips a different number of them.

## Fix

The node reads the consistent index from the bbolt file. A disk whose database is ahead of its log never starts in a
quorum. If no log reaches the newest database, the nodes say so and wait for `recover`, which fills the gap with empty
entries and starts that disk alone, as in [K1](K1-recover-splits-ledger.md). Every call in the newest database is kept.

## Test

`RestoreTest.BackupsWhoseLogsAreOlderThanTheirDatabasesNeedRecoverAndKeepEveryCall` and
`RestartPlanTest.DatabaseAheadOfItsLogNeverStartsInAQuorum`.

## Cost

Such a restore needs `recover`. The supervisor reads one more of etcd's formats.

## Rejected

Calling these disks damaged is simpler, but leaves an operator who has only such backups with nothing.

## Test of the fix

A model-run test found a regression. One flipped bit in a stale disk's index made it look like the newest backup, and
`recover` then lost 50 of 100 calls (`storage_fixes/damaged_database_index_loses_calls.py`). The index now counts only
if the database's last revision agrees with it; otherwise the disk is damaged. A member that starts from its disk also
compares its last batch with the other starters' before it may lead.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Backups with older logs kept all 5,300 calls through recover. One flipped bit in one stale disk's database index
  blocks the restart of two intact disks, and recover then loses 50 of 100 calls; the release restarts and loses none.
- The case of the damaged database index now restarts without recover and loses nothing, as do random flips of the
  index's low bits. The original live backup is refused instead of splitting the ledger.
