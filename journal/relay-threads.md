# The threads of a relay, and what they send each other (K260)

## The problem

Threads sent closures over the whole `Worker` through a mailbox that discarded them beyond 65,536. With 70,000 queued
revocations, the drain command was lost and the relay never drained; new keys took the same path. The coordinator ran on worker 0,
so a stall of that worker stopped routing for all, and the drain's timeout needed every worker.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Exempt the drain and the keys | Revocations and the opening and closing of lanes would still be lost. |
| Block the sender | One stalled worker would stop the coordinator, and with it all others. |
| Keep the newest message of each key | Dials and their cancellations depend on their order, and revocations have no bounded key. |
| **Publish state, and type the events** | Chosen. |

Keys, members, the drain, the topology and the neighbours are values of which a reader takes the newest. An event's type says whether
its origin repeats it, and only such events are dropped, with a count. Revocations travel as one message for each reply of the leader, so the others
come at a few per second. At 262,144 the relay exits: a restart costs time, where a lost command gives a wrong answer.

## Two more limits

- **64 exempt lanes.** With seven trunks of 32 lanes, 128 of 192 clean lanes were paced. The message now has one bit mask for each neighbour.
- **Regions of over 97 relays** had up to 8 controllers for a region pair, because each relay hashed over its own sample of neighbours.
  Forwarding a report to the best known peer does not converge: in a sample of 96 of 500, the second best is no neighbour of the best four
  times in five. A full mesh of 320 has 51,040 trunks. Instead 16 relays have trunks to their whole region, and the first 8 live ones
  run the controllers. An advert's 400 links bound that to regions of 320, and a larger one is reported. By Zipf's law the largest of 40 regions has 234 of 1,000 relays.

## What the new timing found

`HangUpTest.SurvivesAnOutageOfTheCaller` failed. After the caller's own outage, its standby answered 95 ms before its primary and confirmed the close, so the
primary never got it. The primary now has one more interval.

## Not done

The simulator runs the coordinator as a thread of its own, but charges no CPU for it, as before.
The TLS listener kept one thread until [tls-on-workers.md](tls-on-workers.md).

## The workers of 0.3.0

Calls and lanes are placed by load. A new call goes to the worker that its ID selects, or to the least loaded one if that is above
the mean, and stays there. A lane that is neither lossy nor congested moves from a busy worker to the least loaded one by a new
handshake, which loses no packet. The workers share the results of their path searches.

A stalled worker takes down only its own callers, who fail over. New calls and trunks start on other workers. A trunk with media
keeps a spare lane. The traffic and the routing messages of a failed lane move to one that has delivered since the failure, and take
a detour until there is one.

A worker works in passes. It reads a batch of datagrams, loading each connection's state a few datagrams ahead, forwards
their packets into the queues of the outgoing links, and then polls those links and sends one batch.

The *coordinator* is one more thread. It runs the router and decides which trunks and lanes exist. State, such as the topology,
the keys and a drain, is published, and each thread reads its newest value. Events are typed messages. A thread that is far
behind loses only messages that their origin repeats, and never a command.
