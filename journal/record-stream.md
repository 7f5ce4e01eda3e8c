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

The rate of 8,000 calls a second is not measured, nor whether ten minutes of it fit the default of 2 GiB.

## Naming a relay that drops everything

The problem list does not name a `black_hole` either. Ingresses know it, as `PathHealth::kSilent`, but report no route that has failed. They would have to
report such routes for some time after their flows have moved, and the control node would name the relay that they share.
