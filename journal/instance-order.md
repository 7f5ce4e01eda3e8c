# One order of a participant's instances (K247, K252 to K254)

[docs/instances.md](../docs/instances.md) has the design. Figures are from real processes unless they say otherwise, one run each.

## Problem

A relay dated an instance as the time at which it read a heartbeat, minus the age in it. After a pause, the heartbeat of an ended
instance looked 10 s younger and stopped the live one. Within 5 s, mesh time decided, and that no longer exists. A new instance
also started from nothing: a full policer, and reception from its own start.

| Case | cb43185 | Now | The change that does it |
|---|---|---|---|
| K247: live calls stopped after a pause of 12 s | 11 of 30 | 0 | Causal bounds; the successor must answer |
| K252: calls in which two processes got one packet | 8 of 20 over TLS | 0 of 40 | Start of reception |
| K253: key frames accepted and truncated | 8 of 8 | 0 | `PredecessorState` |
| K254: peers with a false `call_ended` | 24 of 24 | 0 | `HangUpHold` |

## Order

Only the last option was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Date a heartbeat by its arrival in the kernel | Covers neither TLS nor a queue in the network. |
| Causal bounds, and the ID if they overlap | One relay can have disjoint bounds and another overlapping ones. They then disagree, and both instances stop. |
| A counter that the first relay assigns | A restarted or different relay gives a newer instance a lower number. |
| The instance with the lower ID arbitrates | It may be suspended, which is the usual case. Three instances can form a cycle. |
| Bounds choose, and a generation that only its instance raises makes the choice final | Chosen. As with Raft's terms, the highest rank never stops, whatever the relays measure. |

In simulation, exactly one of three simultaneous instances survives in 40 of 40 trials, with delays of 0 to 40 ms that differ by relay.
A call with one instance exchanges no further message. Each heartbeat carries the uptime, which also dates its session (K257).

The rendezvous ordered locations by mesh time too. With plain wall clocks in its place, a step back would hide a hang-up or a new
location. They now carry the instance and its uptime, and the SDK reads no relay's wall clock for them. Two instances' locations are
still ordered by an age that omits transit delays. A later heartbeat withdraws a close that wins that way.

## Duplicates

| Option | Verdict |
|---|---|
| Seal each packet for the receiving instance | A complete guarantee in no bytes. But a restarted caller gets no audio for a round trip of the whole call, takes that for a failed path, and one packet could never serve a group. Added later, as below. |
| The SDK moves its history when a relay names a predecessor | A standby that attaches 2 s later would discard the packets under way at the primary. Not built. |
| The egress drops what was sent before the predecessor stopped | Chosen. It needs no message. Instances without a common relay are not covered. |

With 30% uplink loss, the sender's replays reached two instances without a common relay in 5 of 30 simulated calls, 12 packets in all.
With sealing, none does. Without loss, the first attempt at a test showed no duplicate at all. Sealing needed two additions:

- Holding media until the peer is heard would delay every call's start, and silence the working direction of a one-way cut. Media that any
  instance may open would leave the fault when the peer joins last. So it is sealed for one egress, which gives it to one instance.
- A successor authenticates its predecessor's packets, and uses them as evidence of their path without delivering them. It needs that
  ID from a relay; without a common relay it sees a round trip of loss. Those packets count as missed either way.

A handover in which one relay lets the successor deliver the predecessor's packets would save that round trip only after a confirmed stop. Not built.

## Policer

Admitting a whole frame on credit would exceed K34's bound. So the relay tells the successor what is used. The table of policers in the
process stays, because it gives `WOVENLINE_DROPPED` at once. A new process cannot know what is left before its first notice, and
at first accepted a frame that it then dropped.

| Option before the first notice | Verdict |
|---|---|
| The relay admits the frame as a debt | Doubles the burst, and moves the fault to the third process. |
| Block the send function | The SDK promises that it never waits for the network. |
| Accept only the ingress's reserve, 0.5 s of the rate | Chosen. A first instance pays too, but the peer's first report requests a key frame anyway. |

The reserve could still be gone (K571). I expected only restarts within 400 ms to do that, but an instance that kept sending at its limit never repaid it, so its successor lost
an accepted frame at any later time. The SDK's bucket now goes into debt. And an accepted frame waits for the ingress's refill: in simulation, the sixth of processes that each send 1.4 times the
tolerated rate for 200 ms lost its frame, and no longer does.

A frame that would wait for over 300 ms is still dropped whole, with a key-frame request. No design has all three of a bounded policer, processes that share no state, and video that is accepted before a relay answers.
Giving up the last would refuse the first frame of every call.

## Late hang-ups

Nobody can tell a late hang-up that a reopening follows from one that none follows, so the peer has to wait. A constant 2 s would delay the
hang-up after a fallback to TLS beyond the tested 1.5 s. The successor's retries back off, so it needs about as long again as the
outage lasted, and that is the hold. The delay is measured at the ingress, so that the peer's own outage adds none.

## What failed

- The first version charged every control message to the participant's 30 a second. Ten reopenings a second then starved the first heartbeats
  and the closes, which were repeated. K34's case still passed, since it has only an upper bound, but its 30,000 bytes against 450,000 showed it.
  A link's first heartbeat and `Detach` are now exempt. With 200 ms for each accepted frame, that case delivers 480,000 bytes. Unchanged it gives 114,000,
  because a new link sends only about 14 packets in the 70 ms before the close.
- A successor waited 330 ms (simulated) for a predecessor that had closed, but was still introducing itself over TLS. A heartbeat with `is_closed` now counts as its stop.
- Counting a failover at the first heartbeat to a new primary counted two during an outage in which no relay heard anything. It counts at the answer.

## The rules of 0.3.0

A relay has one *session* for each of up to eight instances, with up to six links each; a further one closes the longest silent.
It bounds each instance's start by an exchange of its uptime, so a delayed message never makes an instance seem newer.

| Step | Condition |
|---|---|
| A session is *current*, and gets the peer's packets. | Of the instances that answer, its earliest possible start is the latest. |
| The relay offers it a higher *generation*. | Its bounds lie after the other's, or the other has answered a query too. |
| The other gets "instance replaced", and stops unless its generation and ID are higher. | The current one has accepted an offer that was sent after the other attached. |

Only the last step is irreversible. So an ended instance replaces nobody, and one survives even if relays disagree.

Two instances without a common relay both run until the peer has heard both for 1 s, with disjoint bounds. It then names the older one in its location,
which that instance requests because it hears nothing. No wall clock is involved.
