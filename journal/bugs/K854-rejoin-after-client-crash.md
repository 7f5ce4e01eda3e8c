# K854: after a crash, Firefox could not join its call again as the offerer

A model-run test killed Firefox and made new peer connections. ICE connected, DTLS never did, and no event said so. For a client without libwebrtc, the relay delivered on the allocation on which the client had last sent data.
The passive side of DTLS sends none before it has received, so the peer's handshake went to the dead allocation until that expired.

Until the newest ICE generation has sent data, a handshake of the peer now moves the delivery to its pair, and so does 1 s of silence on the former allocation. A first version decided only at a check, which failed for libnice:
it reconnects within that second, and then sends no further check. Test: `TurnIdleClientTest.ReceivesOnTheAllocationOfANewConnectionAfterItsCrash`.

A model-run test of the fix saw aiortc and webrtcbin rejoin after their relay's restart, and did not crash a client.
