# K41: a leader behind an MTU black hole stopped all admission

Found by a model-run test of faults that users of similar systems reported. No call was admitted for 40 of 40 s
(`field/leader_behind_mtu_black_hole.py`).

## Cause

Raft's heartbeats passed and its entries did not, so no election began and no claim could commit.

## Fix

If the Raft leader's commit index stands still for the takeover timeout, and its followers are a quorum, its supervisor
pauses etcd for four election timeouts. The case's longest gap was 5.7 s (one run).

## Test

`PeerLinkTest.RaftLeaderWhoseEntriesAreDroppedForcesAnElection`.

## Cost

A stall of all followers' disks causes a needless election, at most every 10 s.

## Rejected

A transfer needs a follower with every entry. Killing etcd would cost the member its vote until it can rejoin.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Random MTU black holes of up to 7 s under load gave no wrong reply, and the cluster recovered from each.
