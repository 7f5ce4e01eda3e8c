# Control nodes under partial failures

Four faults were reproduced on real processes at bedd0f7. Each node had trusted its own inputs: its reports, its disk, its
clients.

## A leader that is cut from the relays

It kept its quorum, refused every call for 60 s, and a deleted call carried audio for 56 s more.

| Option | Result |
|---|---|
| The leader hands over to the node that hears the most relays | Not built. It fails when each node is cut from another region, costs an election, and needs hysteresis. |
| A relay without a leader's reply asks a follower to forward | Not built. A cut follower would still have a false view, and would have no reports when it wins the next election. |
| Every node forwards every report | Not built. Four times the traffic on five nodes, at all times. |
| **A node subscribes, at one peer, to each relay that it does not hear** | Chosen. Nothing is forwarded in a healthy cluster. The first forwarded report arrives before the relay counts as silent (1.5 s against 2 s, computed), and the leadership does not move. |

The same exchange, four times a second, carries each node's status, from which the dashboard names the control nodes.

## False figures

A node that was cut off or had just restarted showed every relay as down, or 0 calls. "Down" now needs 2 s of unbroken
contact with a majority of the control nodes and with some relay. A neighbour's report of a lost trunk was rejected as
evidence: a region that is isolated with its control node would then show the rest of the world as down. The price is that the
last survivor of three shows a dead relay as `unknown`. Answering `/v1/mesh` on the leader was rejected because the view
is needed most when there is no leader.

## A damaged disk when all nodes restart

The restart chose the newest disks, etcd failed on one, and the next round chose the same disks.

| Option | Result |
|---|---|
| Validate the database before the start | Not built. It needs a second reader of an etcd format, and would still miss failures that only etcd finds. |
| Start etcd on a copy first | Not built. It doubles the disk space and the restart time, also for intact disks. |
| **Remember that etcd failed, and plan as if the disk were empty** | Chosen. The plan for empty disks is already proved. It costs one failed round. |

- etcd also fails on a full disk, so the mark is not permanent: if too few disks remain, the marked ones are tried again.
- A changed value in the database does not stop etcd, and a learner would copy it from a damaged leader. The batch
  checksums find it, so a learner now waits until the leader has loaded its ledger or has handed over.
- Wrong first try: the round's own stop command cleared the mark. The tests with a damaged log passed all the same, because that damage is found by
  reading; the test with a damaged database did not.
- Not covered: a change in etcd's own metadata, such as a key's revision, that neither stops etcd nor touches a batch.

Three real nodes with TLS and default timeouts were killed together 240 times, and one node's files were damaged at random: in 120
runs the database, log or snapshot was flipped, zeroed, overwritten, truncated or deleted (twice there was no snapshot yet), and in 120
the database had 5 to 500 bits flipped. No call was lost. Admission resumed after about 2 s, or 11 to 13.4 s when etcd first had to fail,
and all nodes were ready within 21 s. A first attempt at the second series reported lost calls: filling the ledger had taken 137 to 152 s,
so the first calls had passed `idle_timeout_s`. The same seeds lost none with a longer timeout.

## Unbounded input

Bodies were buffered before the token was checked, and the MAC of a load report follows its body. Relays now also send a
token in the header. At the connection limit, the server evicts from the largest of three classes: silent, unauthenticated,
idle. Always evicting silent connections first was rejected, because every new connection is silent for a moment, and new
ones would evict each other behind a table of idle ones. A limit per address was rejected because a backend may sit behind
one proxy.

| Input to one node without a token (real processes, plain HTTP, one run) | Peak memory, from 16 MiB | An admission meanwhile |
|---|---|---|
| 1,000 unfinished bodies of 2 MiB | 23 MiB; 2,084 at bedd0f7 | 16 ms |
| 16,500 idle connections | 102 MiB | 14 ms; reset at bedd0f7 |
| 16,500 unfinished headers of 4,000 fields | 454 MiB | 13 ms |

The last row is the bound of 4,096 unauthenticated connections. A lower one would evict handshakes when 1,000 relays and the
backends reconnect at once.

The connection table takes a lock three times per request. In alternating runs of the admission benchmark on one 8-core VM, which
is too small for it, bursts reached 23,803 to 29,766 admissions a second against 24,769 to 28,288 at bedd0f7, and the sustained p99 was 27 to 50 ms
against 26 to 70 (real, three runs each).

## Faults that showed nowhere

- **A slow disk** is read from etcd's own fsync histogram. A probe file was rejected: it adds writes, and misses a delay that
  only etcd has. Slow, full and damaged storage share one reaction, a transfer of the Raft leadership to a node that has none of them.
- **Certificate expiry** is read when the files are loaded, not at each scrape, since a renewed file has no effect until the restart.
- **`init`** merges three ways against a record of its last output. Overwriting the address keys on every run would undo an
  operator's edits during an unrelated key rotation, and refusing would leave 320 files to edit for one new control address.
- **NAT64** is applied at the SDK's sockets, by the kernel's routes, so the client core sees only the ticket's addresses and a
  call can move between networks. Rewriting the ticket once would miss the relays that are learned later.
