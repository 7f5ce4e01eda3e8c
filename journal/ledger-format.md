# The ledger: one log with rolling checkpoints

## Problem

1.5 million calls must survive in etcd at 8,000 admissions and releases a second. One key per call tops out at about
20,000 a second with a p99 above 100 ms, so the ledger is a log of batches. A log needs snapshots, and a snapshot of
1.5 million records is about 220 MB, written through the same Raft log that admissions wait on.

## Options

| Option | Result |
|---|---|
| A whole snapshot in chunks beside the log | Not built. It needs a frozen copy of the table or copy-on-write, a second format, a manifest, and clean-up after a leader that dies half-way. |
| One key per shard, rewritten in turn | Not built. It is incremental, but a reader must combine 4,096 keys of different ages with the log at one revision, which etcd may compact during a slow load. |
| **Checkpoints inside the batches** | Chosen. Every operation overwrites, so any suffix of the log that writes each live record once is a snapshot. Loading, following and failing over are one code path, and the simulator's store is a vector. |

The cost is that followers receive and skip records that they already have.

## How much to checkpoint

- First version: one checkpoint byte per byte of changes. That doubled the writes of a growing ledger, which has nothing
  to reclaim, and it had a trap. A deletion is 11 bytes, so after a mass deletion at etcd's quota the log would have
  needed about 35 minutes of heartbeats (computed) to be truncated, with admissions refused meanwhile.
- Now: one byte per byte that a change makes obsolete. A burst of admissions writes no checkpoints, and the quota test
  resumes admissions in under a minute.

## Applying before storing

The leader must see its own unconfirmed calls, or a burst would overbook a relay. Reloading after a failed append would
take seconds at full size, so the leader keeps an undo log. `tests/control/ledger_test.cc` checks it against a plain map,
with batches that are confirmed, lost, or stored without the leader knowing.

## Size (real processes)

With 2.0 million calls, 36-byte IDs and 250,000 quality entries, the control process peaked at 740 MiB and etcd at
1,694 MiB, most of which is its mapped database file.

## A bug found by reading

A follower that reloaded after an etcd restart began at the first sequence that it remembered. After `recover` the stored
log can start earlier, and the follower would have loaded a suffix that lacks records. It now forgets the head on each
restart and starts only at the first stored batch.

## The ledger of 0.3.0

The leader holds every call in memory and appends its changes to etcd in batches (`src/control/batch_format.h`). A request
is answered when a batch taken after its arrival is stored, or, for a read, when a quorum has confirmed the leader. Each append
compares the leader's claim and the head of the log, so a deposed leader can neither write nor answer. Batches also carry
checkpoints, so the log stays near twice the ledger's size. Tickets are derived from the call's record, and not stored.

Followers apply the log, receive every load report, and forward API requests. The node whose etcd member wins an election takes over
at once, and any node does if the log stops growing. Nodes pass reports on, so admission works while each relay reaches any node that
reaches the leader.
