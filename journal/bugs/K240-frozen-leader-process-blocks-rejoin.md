# K240: a frozen control process whose etcd leads blocked every rejoin

Found by a model-run test of the operator's tools, also on 0.2.0. After a SIGSTOP of only the leader's control process, another node took the ledger and admitted calls.
Restarted nodes stayed `waiting` for as long as the pause lasted. Only a cluster with `[tls]` is affected: without it, the frozen process also serves etcd's peer port.

## Cause

Only the Raft leader's supervisor changes the membership, and only it moved the Raft leadership.

## Fix

etcd accepts `MoveLeader` only on the leader's client socket. But it turns that request into the Raft message `MsgTransferLeader`, which the leader also accepts from a follower on its peer port
(`stepLeader` in etcd's raft package). So the node that holds the ledger sends that message for its own member, if in two checks no node that answers is the Raft leader.
A running leader takes the ledger back within a poll, so a cut between two APIs alone moves nothing, and only one node asks. Raft's safety does not depend on who asks.

Not built:

- A join through a follower. One supervisor's lock ensures that only one node at a time loses its vote.
- A watchdog that stops the frozen node's etcd. That would take the quorum from the two other nodes of three as soon as one restarts.

## Test

`NodeFaultTest.NodeRejoinsWhileTheProcessOfTheRaftLeaderIsPaused`, formerly an expected failure, on etcd 3.4.23. It timed out without the fix.

## Cost

One more election after a freeze of over about 7 s.

**Its tester** ran 21 rounds of freezes, kills and API cuts on three and five nodes, and lost none of 2,922 acknowledged calls. The leadership always settled. With two of three processes frozen, the third cannot rejoin.
