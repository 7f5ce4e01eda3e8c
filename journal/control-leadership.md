# Who leads the control nodes

## Problem

Admissions must be back within 2 s of the leader's crash with 1.5 million calls, and a deposed leader must neither write
nor answer.

## Options

| Option | Result |
|---|---|
| An etcd lease on the leader key | Not built. Leases count whole seconds, and a new Raft leader extends them all. A crash takes the etcd member too, so the worst case is an election and then a full lease. |
| **The Raft leader's node claims the ledger** | Chosen. The longest time without an admission after `SIGKILL` of the leader was 414 ms at 2.0 million calls and 432 ms at 0.3 million (real, 3 nodes, election timeout 300 ms). Appends also skip a hop to the Raft leader. |

Raft does not notice a control process that hangs while its etcd runs, so the leader appends a heartbeat, and any follower
claims after 1.5 s plus an election timeout without an append. Followers count polls rather than time: one that was itself
paused would otherwise depose a healthy leader.

Two things keep the takeover short at any size. Followers apply the log continuously, and relays report to every node.
Reporting to the leader alone would cut that traffic to a third or a fifth, but a new leader would wait for a round of
reports, and a paused node would make its relays look dead.

## Fencing

- An append compares both the claim and the head. The claim alone is not enough: an append that timed out can land after
  the same leader has reverted it and moved on.
- A batch of reads is a transaction with the same comparisons and one linearizable read, so that etcd consults a quorum.
- Errors wait for a confirmation too, since a 404, 409 or 429 from a deposed leader is a wrong answer. So do revocations.
- A follower resends a forwarded request only if it cannot have been executed. A resent `DELETE` could remove a call that
  another client admitted in between.

## Evidence

`history_test.cc` passed for seeds 2 to 7 on 3 and on 5 nodes, with 12 faults each: 117,682 operations, 33,740 of them
undecided. To see that it can fail, `GET` was answered without a confirmation; the default seed rejected that history.

## Wrong guesses

- A leader that resumed its own claim in a later Raft term admitted calls but reported that it knew no leader, so
  `/readyz` stayed 503. It showed only on a loaded machine, where elections happen at start-up.
- JSON through etcd's gateway looked like the bottleneck in the first profile. The cause was one file built with `-O0`,
  whose copies of `std::string`'s members the linker chose for the whole program. Removing that flag cut the leader's CPU
  from 138 to 83 µs per admission, and a rejoin with 300,000 calls from 8.1 to 4.1 s (real, one run each, loaded machine).
  Parsing the gateway's replies is now about 2% of the benchmark's CPU, so gRPC was not tried.
