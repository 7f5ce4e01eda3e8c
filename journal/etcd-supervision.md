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
that is what etcd restarts with. A test compares the result with a live etcd after snapshots and membership changes. Only
3.4 was available to test; 3.5 and 3.6 are accepted on the assumption that the format is unchanged, and the record
checksums make a different one fail loudly.

## Limits

- A cold start needs every node, so losing one node for good while there is no quorum needs `recover`.
- A disk that is damaged in the middle of its log stops the automatic round until the operator moves it away.
