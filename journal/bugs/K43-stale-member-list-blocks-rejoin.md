# K43: a stale member list or a missing name stopped a rejoin

Found by model-run tests of the storage and of faults reported for similar systems. The node did not rejoin in 70 to 90
s (`storage/stale_member_list_blocks_rejoin.py`, `field/dead_node_without_dns_record.py`). In one run a stale DNS record
gave an empty node a dead voter's ID.

## Cause

An etcd without a log takes the member list from the first peer that answers, resolves every member's name to find its
own ID, and asks every member for its version.

## Fix

The supervisor writes an empty log with the granted member ID and the cluster's ID. etcd then skips all of that, as
after a crash just after its first start, and answers the leader that contacts it. It cannot get another member's ID.
Both cases rejoined in 0.7 s (one run each).

## Test

`NodeFaultTest.JoinNeedsNoReplyOfAnotherFollower`.

## Cost

etcd's version check before a join is skipped too; an etcd that is too old fails when it applies the cluster's version.

## Test of the fix

A model's reading found that the empty log of a round's empty starter counted as a voter's data in the next round. It
no longer does (`RestartPlanTest.EmptyStarterOfAnEarlierRoundDoesNotCountAsData`).

A join that receives a snapshot often takes 7.5 s instead of 0.5 s, and the fix made that more frequent: 12 of 12 joins
against 7 of 12, with 5,200 calls (real processes, one run each). etcd's log shows why it waits. It serves no client
until it has applied its own announcement, and it repeats the first one, which the snapshot probably covers, only after
5 s plus two election timeouts. etcd has no setting for that.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The original case of the stale member list passes, as do random kills during joins, also with mixed releases.
