# K35: one large shard stopped the log's truncation

Found by a model-run test of inputs and limits. 19,500 IDs of one shard made appends exceed etcd's request limit
(`input/oversized_shard_stops_log_truncation.py`).

## Cause

A checkpoint wrote a whole shard into one batch.

## Fix

A batch takes at most 4 MiB of a shard, and the checkpoint operation follows the last part. The log is kept from the
batch of the checkpoint before it, so the format is unchanged.

## Test

`LedgerTest.OversizedShardIsCheckpointedInBatchesThatEtcdAccepts`.

## Cost

The log is longer by one of 4,096 checkpoint intervals. A leader of an earlier release could truncate the first parts of
a split checkpoint, so a ledger with such a shard must not be downgraded.

## Rejected

Refusing calls of a full shard would reject valid IDs, and not repair existing ledgers.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only; found nothing.
- Upgraded a cluster with 15,000 calls in one shard; its log was truncated, and a full restart lost nothing. Truncation
  stalled while leaders were killed every 10 to 25 s.
- The original case passes. The credit across elections was read only.

## Truncation under frequent elections

A checkpoint waits until changes have made as many bytes obsolete as its shard holds. Only the leader counted those bytes,
so each new leader began at zero, and no term of 10 to 25 s reached the 5 MB of that shard. Every node now counts them as it
applies or loads the log. `LedgerTest.LogIsTruncatedPastALargeShardWhileLeadersRestart` never truncates without that. The
cost is one addition per operation, and the format is unchanged.
