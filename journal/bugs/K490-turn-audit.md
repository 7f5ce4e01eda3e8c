# K490 to K494, K496 and K498: faults that an audit found in the TURN front

Each was measured on real processes, with four relays of three workers and the client of `tests/independent/turn_client.py`.

| Bug | Cause | Before | Now |
|---|---|---|---|
| K490: late packets from a TCP client | A message counted from its read, so a pause of the ingress was not charged. | 81 of 200 late, by up to 2 s | 0 |
| K491: allocations without a stream | The end of a stream overtook its Allocate, which was being handed to the call's worker. | 486 after 200 such streams | Success |
| K492: requests on streams went unanswered | They shared the limiter of unproven UDP sources, and no client repeats one. | 4 of 120 from one address hung; 9 of 30 beside 40,000 Binding requests a second | 0 and 0 |
| K493: one stream without a credential filled a worker's handoff queue | Streams were read at any rate. | 1.1 million overflows in 5 s | 0 |
| K494: payloads of 1,469 to 1,500 bytes are dropped at the egress | They exceed one datagram. | 0 of 20 delivered | A documented limit |
| K496: `policy drain` moved no TURN client | The session tested only for `SIGTERM`. | By reading | Chromium moves, by a unit test |
| K498: late packets from an egress that stalls | By reading: the deadline is checked with the time of a poll's start, and nothing checks it again when the worker or the streams' thread sends. | 47 packets of 402 to 513 ms, in four bursts on three saturated cores. In another run 6, one of them 3.07 s old, over TCP after a pause of 3 s. None with spare CPU, or in 16 other pauses. | See [K498](K498-late-turn-packets.md). |

Two combinations of attributes lacked the 400 of RFC 8656, section 7.2, and have it now. `ADDITIONAL-ADDRESS-FAMILY` alone is still ignored, as an RFC 5766 server does.
A second reading found [two more faults](K570-turn-stream-reset.md).

These held: 403 for another call's address, the client's own and loopback; 401 for a wrong password, another participant's relay and a deleted call;
a `PATCH` across a failover; 169,000 random operations with ICE checks, pauses and a drain; and descriptors over 3,500 calls, in which a relay grew by at most 2 MiB.
