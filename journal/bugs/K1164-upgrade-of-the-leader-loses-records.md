# K1164: an upgrade that began with the leader lost records of unanswered calls

**Found by** a model-run test of the upgrade from 0.3.0, in which 25 calls that nobody had joined were in no record file.

**Cause.** This is [K707](K707-rolling-restart-loses-records.md) in the old program. Only the leader of 0.3.0 files such a call, 15 s after its deletion, and its stop discards those that wait. The changelog's wait between nodes did not cover the first one.

**Open.** The program of 0.3.0 cannot change, and nothing recovers those records. As a workaround, the upgrade takes the leader last, so that upgraded followers file those calls. One real run of each order, with about seven deletions a second:

| Order | Calls in no file |
|---|---|
| Leader first | 105 of 532 |
| Leader last | 0 of 527 |

**Rejected, and not built.** The upgraded node could file the deletions that the log replays. But 0.3.0 does not store which it has filed, and batches have no times, so it would repeat up to 250,000 records with false end times.

**Test.** `RollingUpgradeTest` requires a record of every deleted call. It restarted the nodes by name, and so met this bug only if the first was the leader. It now forces each order: the leader second or last must lose nothing, and the leader first is an expected failure for the files only.
