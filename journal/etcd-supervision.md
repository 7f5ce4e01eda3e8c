# Restarting etcd members without trusting their disks

## Problem

A member that returns with an old or empty disk can elect a leader that lacks acknowledged writes. With supervision turned
off, so that etcd restarts from its disk, `history_test.cc` finds a history that is not linearizable on its default seed.

The protocol of the design (rejoin as a learner while there is a quorum; otherwise compare all disks and start exactly a
quorum) had been tried in one process without partitions. Real processes needed the additions below.

## The alternative for a cold start

`--force-new-cluster` on the newest disk, with everyone else joining, needs no voter sets. It drops entries above the
disk's commit index, which can be acknowledged ones, unless the supervisor writes etcd's log itself; and until the others
have joined, the ledger has one copy. It is used only by `recover`, when too few nodes remain, and says so first.

## Additions

| Gap | Change |
|---|---|
| A delayed start order, or an operator's round beside the automatic one, could start more than a quorum. | Each stop returns a fresh token, and a node starts only for its latest. |
| Two of five nodes that restart together both remove their members. Three voters then acknowledge a write on two disks, which is a minority. | The Raft leader's node serializes joins. If a node dies while joining and the next goes ahead, admissions are refused until a quorum of the voters is a majority of the nodes again. |
| Two old disks that remember three voters can elect each other, although the newest disk has five. | Such a disk starts empty, and an empty member cannot campaign. Found by reasoning; covered by a unit test of the plan only. |
| A learner whose node died blocks all others, because etcd allows one. | It is removed once its node no longer reports that it is joining. |
| A node with the only copy of an old cluster would erase it to join a newly bootstrapped one. | The cluster IDs must match. |
| With a full disk, a rejoin gives up a good copy and then crashes. | The node waits for room first. |
| A marker file for bootstrap would come back with an old disk. | Bootstrap is a command to running nodes and leaves nothing on disk. |

## Reading etcd's files

The voter set is the newest committed snapshot's, plus the configuration entries up to the recorded commit index, because
that is what etcd restarts with. A test compares the result with a live etcd after snapshots and membership changes.

## Newer etcd

The supervision, history, storage and API tests passed unchanged on Debian's builds of 3.5.16 and 3.5.30, the first time. No build of 3.6
was available, so it was checked by reading: its gateway keeps the field names and drops only the `error` field, which is
not read; every flag in use remains; and it restarts from the same snapshot and log.

| Finding | Change |
|---|---|
| A `NOSPACE` alarm belongs to a member ID, and every restart here changes the ID. A node that restarted under its alarm left all writes stopped for good (reproduced). | Nodes also clear the alarms of removed members. |
| The quota test then failed in 4 of 5 runs on 3.5. Admissions stopped at 70% of the quota, and the checkpoints that deletions cause took the live data to 93% before the first truncation. Nothing could be written, so nothing could be freed. | Admissions stop at 40%. |
| etcd reads every flag from `ETCD_*` variables too. A conflicting one stops it (reproduced), and `ETCD_WAL_DIR` would keep an old log through an empty restart. | They are removed, with a warning. |
| 3.5.0 to 3.5.2 can skip a committed write after a crash, and before 3.4.14 `--force-new-cluster` panics on a log with a learner. | Refused. |
| 3.5 before 3.5.26 can keep promoted learners and removed members in the store that 3.6 reads. | The manual states the upgrade path. |

CI runs only its distribution's etcd, because a newer one needs a bootstrap of another Debian release.

## Limits

- A cold start needs every node, so losing one node for good while there is no quorum needs `recover`.
- A disk that is damaged in the middle of its log stops the automatic round until the operator moves it away.

## Recorded histories for 0.2.1

On three and five nodes, a model-written checker recorded 14,636 admissions under random faults and 37 power cuts that dropped unsynced
writes (ext4 shutdown). None was lost, and no reply was wrong. The runs were on d2dfdf5, before the last repairs of K178 and K205.

## The restart rules of 0.3.0

**While the others have a quorum,** the node joins as a learner and copies the ledger from the leader. It keeps its old data until it has
verified the copy, and then gets its vote. One node joins at a time. While a quorum of the voters is not a majority of the nodes,
changes get 503 `no_majority`.

**Without a quorum,** the nodes wait until all of them run, and compare their disks. Then exactly a quorum starts, with the newest disk
in it. An election needs every vote, so no leader can be behind that disk. The rest join as above. If under half of the
voters have data, the nodes wait for `recover`.

**A damaged disk** counts as an empty one, unless its log shows a committed entry that no other disk has: then the nodes wait for `recover`.
The ledger's records have checksums. A node verifies its copy at each start and every 10 minutes, compares its last batch with the others',
and replaces a bad copy by joining again.

**Faults that Raft ignores** are repaired too: a peer port that accepts nothing, half-open connections, and a leader that commits nothing.
A member may then restart on the disk that its node has just been using.
