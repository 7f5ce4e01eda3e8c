# K854: after a crash, Firefox could not join its call again as the offerer

A model-run test killed Firefox and made new peer connections. ICE connected, DTLS never did, and no event said so. For a client without libwebrtc, the relay delivered on the allocation on which the client had last sent data.
The passive side of DTLS sends none before it has received, so the peer's handshake went to the dead allocation until that expired.

A check of the newest ICE generation now moves the delivery, if that generation has sent no data and the former allocation has been silent for 1 s. Test: `TurnIdleClientTest.ReceivesOnTheAllocationOfANewConnectionAfterItsCrash`.
