# K717: a TURN client got packets late if its link took over 20 ms

**Found by** a model-run review. The relay set 20 ms aside for each client's link, whatever that link took, and the record counted the late packets as on time.

**Fix.** The relay times the client's responses to the peer's ICE checks (`AccessDelayMeter`). From the third response on, RTP and RTCP are charged half of the shortest round trip in each direction, if that exceeds 20 ms.
What no longer fits the deadline is dropped, and counts as missed.

| Option | Result |
|---|---|
| The whole round trip, which would be a proof | Rejected on paper: two clients that are each 100 ms from their relays would get no audio. |
| Half of the latest round trip | Rejected on paper: a queue of 800 ms on the uplink would silence a downlink that is in time. `QueueOnItsUplinkDiscardsNoPacketOfItsDownlink` guards that. |
| **Half of the shortest** | It is exact for a symmetric link without a queue. |

A model-run test of that fix had an uplink queue of 750 ms from the call's start, so that no sample was short, and the timely downlink was silent in 4 of 4 calls. The charge is now at most 100 ms.
`QueueFromTheFirstCheckOn*` failed without that limit.

STUN and DTLS keep the 20 ms, so that the connection and the measurement survive a link that is too slow for media.

**Test.** `TurnDistantClientTest`, with a link of 100 ms and a stall of 350 ms. Without the fix, packets were up to 455 ms old in both directions. It was not run on real processes with such a link.

**Cost.** A call whose path is longer than 400 ms with the clients' links now gets no media and is `degraded`, where it got late media. Behind such a standing queue, timely packets are dropped if the rest of the path takes over 300 ms.

**What remains.** A queue, an asymmetry or a delay above 100 ms of the client's link, the time before the third response, a peer that sends no checks, and [a stall after the last check](K498-late-turn-packets.md#what-remains).
No relay can close those. Two runs that differ only in the delay of one packet on the client's link look the same to the relay until that packet has left, and an unmodified client takes it at any age.
`TurnKnownIssue.DelayAfterTheRelaysLastCheck*` shows that.
