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

## Failover between regions

`control_regions.toml` had an admission p99 of 5,848 ms in one of three runs, against a target of 4,000. That run's logs
were not kept, so its first fault was repeated in an 11 s scenario: the same five regions, 40 admissions a second, and the
leader and a follower killed together. Its p99 is nearly the slowest request. That of `control_regions` is the 31st
slowest, so about 0.7 s less (computed). Real processes on a loaded machine, four to six runs at a time.

| Step, in 20 runs with an election timeout of 1,135 ms on every node | Seconds |
|---|---|
| Until the first member times out | 1.0 to 1.9 |
| Pre-vote and vote | 0.3 to 0.6 |
| A split vote, in 3 runs | 1.2 to 1.4 more |
| The new term's first commit, then the claim | 0.3 to 0.5 |
| Followers learn the claim, connect and forward; the append; the backend's retries | 0.6 to 2.1 |

Three survivors of five need every vote, so two candidates within one link delay of each other always split it.

| Variant | Runs | Median p99, ms | Highest | Over 4,000 |
|---|---|---|---|---|
| Five of the longest round trips on every node | 20 | 3,173 | 5,137 | 4 |
| Three of them | 20 | 2,477 | 5,037 | 1 |
| Also forwarding to the winner, from its first commit | 40 | 2,476 | 7,119 | 5 |
| Also forwarding to the winner, from the vote | 40 and 48 | 2,536 and 2,381 | 5,742 and 5,292 | 8 and 8 |
| **Five of each node's own mean round trips**, with that forwarding and the backend's fix | 50 | 2,543 | 3,934 | 0 |

- **A shorter timeout was the wrong guess.** It lowers the median, but a third of the elections split, and one of another 24
  runs took 6.2 s to elect a leader. Equal timeouts restart together after a split, and collide again.
- **Timeouts that differ** (472 to 896 ms here) let the central nodes campaign first, and two of those are too close to each
  other to split often. A model of etcd's ticks, pre-vote and leases chose the rule (simulated, 4,000 elections each). An
  election took over 3.4 s in 10% with the old setting, 4 to 5% with three round trips, 2.5 to 2.8% with two, and 0.8% with
  this rule. Four mean round trips gave 0.2%, but leave the nearest node only 380 ms. etcd's guide recommends equal values, so
  that no member times out between another's heartbeats; here the longest heartbeat interval is a fifth of the shortest timeout.
- **Forwarding to the winner** overlaps the followers' connection setup with the claim. It saves about 0.2 s: with a near
  winner and no split, the slowest request ends 0.25 to 0.6 s after the claim instead of 0.5 to 1.1 s. The first version waited
  for the new term in etcd's status, which is the *applied* term and comes a round trip later, and saved half of that.
- **The lab's backend added up to 2.7 s.** When its 64 connections to each live node were busy, it sent retries to the node with
  the fewest in use, which was a dead one. One request made 80 attempts there in a row. It now waits for a working node.

Split votes remain possible, and etcd has no call with which a supervisor could choose the candidate.

`control_regions.toml` itself then had a p99 of 2,002 and 1,786 ms in two valid runs, and 1,277 in one that the lab could not keep up with.
Before, five runs on the same day, two of them valid, had 1,668 to 2,938.
