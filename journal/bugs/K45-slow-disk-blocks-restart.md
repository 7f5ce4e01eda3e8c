# K45: one slow disk blocked a full restart

Found by a model-run test of the storage. Eleven rounds started the same two nodes
(`storage/slow_disk_blocks_full_restart.py`).

## Cause

The plan and its timeout did not depend on earlier rounds.

## Fix

The coordinator counts each disk's failed rounds and prefers those with fewer. A disk with the newest log always starts,
so the timeout grows too, up to four times. The case admitted after 13 s (one run).

## Test

`NodeFaultTest.FullRestartLeavesOutAStarterThatHangs` and
`RestartPlanTest.StartersOfFailedRoundsAreAvoidedUnlessOneHasTheNewestLog`.

## Cost

A node that alone has the newest log and never starts still blocks the restart, until it is stopped and `recover` runs.

No automatic plan can leave that disk out. Its last entries may have been acknowledged together with a disk that has since
been replaced by an old copy, and nothing on the disks tells that case from entries that were never committed.
`NodeFaultTest.FullRestartIsExpectedToWaitIfTheOnlyNewestLogHangs` stages exactly that, as an expected failure. Counting the
disk as damaged after some rounds would rely on its commit index, which can lag behind what was acknowledged. Only copying
its files to another node would be safe. etcd sends a log only from a running leader, so that needs a transfer of our own,
which was not built.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The original case passes; admission resumed after 13.5 s.
