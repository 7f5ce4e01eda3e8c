# K240: a frozen control process whose etcd leads blocks every rejoin (open)

Found by a model-run test of the operator's tools (`operator4/frozen_leader_process_blocks_rejoin.py`), also on 0.2.0.
After a SIGSTOP of only the leader's control process, another node takes the ledger and admits calls. Restarted nodes
stay `waiting`, and falsely said "there is no quorum".

## Cause

Only the Raft leader's supervisor changes the membership, and only it moves the Raft leadership.

## Partial fix

If a node that answers has a Raft leader, the waiting node says that a join needs the API of the leader's node, and names
the nodes that do not answer. It still cannot rejoin.

## Options

These were judged from the code. None was built.

- A join through a follower. One supervisor's lock now ensures that only one node at a time loses its vote, which keeps a
  quorum a majority of the nodes. Two supervisors that edit the membership would risk acknowledged writes.
- A transfer that a follower requests. etcd accepts `MoveLeader` only on the leader, whose client socket is local.

## Test

`NodeFaultTest.NodeRejoinsWhileTheProcessOfTheRaftLeaderIsPaused` asserts the message, and the rejoin after SIGCONT. The
rejoin during the pause is an expected failure.
