# Wire version 2: the routed header, large frames and the upgrade

## The header on access links

A 120-byte audio packet carried a routed header of 26 bytes, or 10.4 kbit/s, and each copy carried it again. Only the stream,
the sequence number and the send time change from packet to packet. Sizes are computed from the formats.

| Option | Bytes | Verdict |
|---|---|---|
| Omit the call ID, which the session knows | 18 | Stateless, but most of the saving is left. |
| Send the full header on every Nth packet, unacknowledged | about 8 | Not built: a burst of loss at a route change makes the following packets undecodable, and routes change during faults. |
| Numbered contexts that the receiver acknowledges | 6 | Chosen. A new context costs full headers for one round trip, and one 2-byte message. |

The first version replaced contexts in the order of their creation. With 20% loss, 10 to 200 ms of reordering and a route change
a second, 25 of 30,000 packets were undecodable: an old context had come back into use just before its replacement. Now only a
context that has been idle for a deadline is replaced, and the same test has none.

## Large key frames

The ingress's bucket held 1.25 s of a layer's rate, so a 200 KB frame on a 1,000 kbit/s layer always lost its tail, while the
send returned OK. The SDK now runs the same policer on whole frames. The ingress's bucket is deeper by one deadline, which is the
most that the uplink can bunch, so it passes all that the SDK passes.

A burst of 2.5 s was tried first. It let a caller at twice its rate keep 71% of its packets from its fifth to its eighth second,
where the enforcement test allows 64.5%. The burst is 1.8 s, or 225 KB on that layer.

The lab's misbehaving callers now overstate the rates in their own part of the ticket. Otherwise their SDK would police them, and no
scenario would test the ingress.

## Refusing version 1

A relay cannot tell an SDK of version 1 why it is refused without keeping the old handshake. The ticket's prefix carries the wire
version instead, which both SDKs check when a call is opened. Relays count and log the old hellos.
