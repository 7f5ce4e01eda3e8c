# Placing calls and lanes by load

## The problem

A call belonged to worker `call_id % 256 % workers`, and a lane to a hash of its two relays. On real processes the busiest worker had 1.13 to 1.32
times the mean, and it breaks first, so quality fell at 66 to 76% of a relay's CPU. Calls differ by a factor of three, and a full lane takes a tenth of a core.

The hash also tied calls to workers that do not carry them. Every hello, every path probe and the rendezvous went to the hashed worker, stalled or not.

## Calls

Only the last option was built.

| Option | Why not |
|---|---|
| Move live calls | A link refers to its worker's message log, timers and policer, and its connection ID steers the caller's datagrams. |
| The hashed worker keeps a directory entry and forwards | A second handoff for each packet, and that worker's stall takes the call down. |
| A shared map by call ID | A lock or a reclamation scheme on the packet path, and one more limit. |
| **A table of leases without keys** | Chosen. The low bits of the ID select 4 bytes. Calls that collide share a worker, which at one in eight costs little balance. |

- A call keeps its hashed worker unless that is over 1% above the mean. That worker is the same on both relays, so a trunk with all lanes still needs no handoff for most calls.
- A relay cannot know at the hello whether it will be the primary. Every new call counts in full for 600 ms, which spreads a burst, and then only as a primary.
- Measured load alone reacts seconds late, and costs alone ignore lanes' receive work and slow cores. The estimate is the measurement, smoothed over 2 s,
  plus the change of the costs that the smoothing has not followed.
- Revocations now go to all workers, since a revoked call may be placed anywhere. Each keeps 32,768 in place of 8,192 of its own, so a relay of over four workers remembers fewer than before.
  A forgotten one is revoked again with the next load report.

## Lanes

| Option | Why not |
|---|---|
| The sender picks lane IDs by its own load | An ID fixes the worker at both ends, so each move disturbs the neighbour, which moves in turn. |
| Neighbours exchange their workers' loads | 46 neighbours herd onto the one idle worker. |
| **Another worker dials the same lane** | Chosen. To the neighbour it is a rekey. Both directions move, the other end stays, and the wire is unchanged. |

[lane-failover.md](lane-failover.md) had rejected this for its arbitration. That took one rule, the one for simultaneous dials, applied by the coordinator
across workers. `LaneMoveTest` has both ends move one lane at once, and loses no packet. A new session knows no loss, so lossy and congested lanes stay.

The same move opens a new trunk beside a stalled worker, and keeps a trunk to a neighbour with one worker.

## Path searches

Moving them to the coordinator would put a thread switch into every failover. Instead workers share results, keyed by all inputs and valid for one topology.
A worker never waits for the lock. Probes and the traffic split stay per worker.

## Results

Simulated with the CPU model: a relay of 16 workers with trunks to five others by Zipf's law. 1,200 video and 800 audio calls start within 10 s, and load it to 30%.
Cells are the busiest worker's CPU time over the mean, in 2 s after the last call has started.

| Placement | Seed 41 | New seeds 52 and 63 |
|---|---|---|
| By hash | 1.27 | |
| By load, smoothed over 4 s, with a full lane at 0.1 cores | 1.07 | |
| Smoothed over 1.5 s | 1.07 | |
| **Smoothed over 2 s, with a full lane at 0.05 cores** | **1.03** | **1.06, 1.04** |

The first guess for the 1.07 was the smoothing. The likelier cause is the lanes' cost: while it is overestimated, calls avoid their workers, and calls do not move back.
Total CPU was equal within 0.1%. Sharing cut the links that the relay's searches examined from 2,822 to 565. A search of 40 seeds with many workers broke no promise before or after.

**It is not confirmed on real processes.** The one run with 16 workers had six cores of a machine at a load average of over 100, was invalid, and gave 1.34 at 10% load.

## What the new timing found

One fault search seed began to fail. Its scenario failed on 2 of 30 seeds both before and after: one direction of a call is unprovable on every path, and the caller's search
for a better one takes its working direction along. It passes again since a change of the failover's timing, which is no fix.
