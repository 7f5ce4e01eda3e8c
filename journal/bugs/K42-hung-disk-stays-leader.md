# K42: a leader with a hung disk stayed leader and ready

Found by a model-run test of the storage. `status` listed two leaders and no problem
(`storage/stalled_disk_keeps_second_leader.py`).

## Cause

After each failed append the node found its own claim in its stale member, and led again.

## Fix

After a failure a node leads only once etcd has confirmed another write of its claim. `/readyz` needs a write from the
last 2 s, and the node's `problem` says if it has none, or no Raft leader.

## Test

`NodeFaultTest.LeaderWithAHungDiskStaysDeposedAndUnready`.

## Cost

One more write before a leader resumes.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The original case passes.
