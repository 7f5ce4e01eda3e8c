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
no longer does (`RestartPlanTest.EmptyStarterOfAnEarlierRoundDoesNotCountAsData`). In a model-run test, 4 of 9 rejoins took 8 s
instead of 1.5 s, against 3 of 9 before the fix. That was not examined.
