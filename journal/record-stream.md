# The event stream

**Problem.** A backend got call records only by shipping the files of every control node, and could not learn that a live call was degraded. The goal
is a cursor API at 8,000 calls a second that survives a reader's absence of ten minutes and a leader's crash, and reports any gap. Ten minutes are
4.8 million records, or 9.6 GB, so they cannot go through etcd. But every node already gets every report and follows the ledger, so each can write its own log.
The question is how a position in one log maps to another, since their orders differ.

| Mapping | Verdict |
|---|---|
| Wall time, less a margin | Rejected on paper: a clock step skips events silently. |
| The ledger sequence up to which all is written | Designed in full, and dropped. It needs an index and a search. A restored backup repeats sequences, and each rule against that brought wall time back. |
| **Each node stores the positions of the others** | Chosen. Once a second it samples their ends, and adopts a sample when it has itself written all that can precede it. The cursor carries one position for each node. |

A sample is adopted once the node has taken every deletion up to the peer's ledger sequence, and 5 s have passed for the skew of reports. That skew is the one
assumption. A block names its successor, so a crash, a torn write, a rotation or a full disk all look alike: the chain ends, and the next position is tried.
Positions are merged by maximum; otherwise two ended chains would send a reader back and forth for ever.

Followers now record calls that no caller joined, once they follow the live log. Only the stream gets those copies.

## Measured

| Case | Result |
|---|---|
| Three logs on virtual time, 480 random crashes, erased disks and truncated files | Every loss was reported |
| The same, with ten minutes of rolling restarts and an absent reader | No loss and no gap |
| Real nodes, the leader killed with 20 records unwritten | All 40 records, no gap |

`admission_bench --event_seconds` reports two sessions with random figures for each call. One reader follows, another starts afterwards, and the leader is
killed in the middle. Three real nodes, one run each:

| Host | Calls a second | Records | Missing, gaps | Repeated | Stored bytes a call | Backlog, records a second |
|---|---|---|---|---|---|---|
| Load average 120 on 24 cores | 3,713 | 240,000 | 0, 0 | 0 | 236 | 99,000 |
| 8 cores of its own, 300,000 calls held | 7,996 | 320,000 | 0, 0 | 42,022 | 247 | 130,000 |

A record is 2.2 KB as JSON, so zstd gains a factor of 9, and ten minutes take 1.2 GB of the default 2 GiB.

## Naming a relay that drops everything

Ingresses know a `black_hole` as `PathHealth::kSilent`, but only for a whole route.

| Option | Verdict |
|---|---|
| The relay reports that it forwards nothing | Rejected on paper: it trusts the faulty relay. |
| The control node names what all silent routes share | Rejected on paper: with one call, that is the whole route. |
| The ingress clears each relay that a later probe passes, and reports the rest | Chosen. An ingress that is itself the black hole reports all its routes, so the control node omits a group that a smaller one explains. |

`UpTest` shows that exactly the faulty transit relay and primary are named. Nothing probes a relay that no route includes, so the finding ends after a minute.
