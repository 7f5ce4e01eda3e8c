# K61: deletions exceeded a small quota

Found by a model-run test of the storage. With `quota_mib = 8`, single deletions failed for 6 to 13 s
(`storage/deletions_exhaust_quota.py`).

## Cause

etcd keeps up to 20 s of overwritten heads and truncated batches. That size follows from the rate of appends, so no
share of a small quota covers it.

## Fix

etcd's own limit is 64 MiB above `quota_mib`. Admissions still stop at 40% of `quota_mib`.

## Test

`FullStorageTest.SingleDeletionsFitAfterTheQuotaHasStoppedAdmissions`.

## Cost

The database file can exceed `quota_mib` by that much.

## Rejected

A higher minimum would reject existing configurations. Faster checkpoints write more in the same 20 s.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only (its description); not run.
- The original case passes with 24,384 calls and no failed deletion.
