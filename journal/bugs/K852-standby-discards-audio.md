# K852: after a short stall of Firefox's relay, its standby discarded the peer's audio

A model-run test paused a Firefox client's primary for 1 s. The peer's audio returned 1.3 to 1.5 s after the pause, against 50 ms for a client without a standby, and the record gained a `lost` session.

The peer's packets had failed over to the standby, which took over although only libwebrtc follows an offer. It stopped passing packets on, until a notice of the primary made it step back.
The standby of any other ICE client now keeps passing them on, and serves only after a check of the client. Test: `TurnUnsteeredClientTest.StandbyKeepsForwardingDuringAStall`.

No independent test of this fix has been made.
