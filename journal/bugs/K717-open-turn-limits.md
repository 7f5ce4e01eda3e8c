# K717: what stays open for TURN clients

Earlier model-run tests and reviews found these. `TurnKnownIssue` and `TurnUnsteeredClientTest.NeedsAnIceRestartAfterACrash` show them, except the last.

| Issue | Why it is open |
|---|---|
| A delay after the relay's last check makes a packet late: a stall of its kernel, or a client's link of over 20 ms | Only the receiver can check at the arrival, and an unmodified client does not. [K498](K498-late-turn-packets.md) has the attempts for a stall. A slow link is [now measured](K717-late-packets-on-a-slow-turn-link.md). |
| Two clients without ICE that vanish over UDP count as connected until their allocations expire | Unless they have sent RTCP, they send what two idle clients send: [nothing](K595-abandoned-turn-session.md). |
| A client without libwebrtc needs an ICE restart or a new connection after its relay has failed | It does not leave its nominated pair, and aiortc and libnice have no second allocation. |
| A payload that is empty or above 1,468 bytes is dropped | See [K494](K494-turn-payload-sizes.md). |
| One SDK packet was recorded at 404.5 ms on a saturated host | It was not reproduced. A preemption inside the application's callback would explain it. |
