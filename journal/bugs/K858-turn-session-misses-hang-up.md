# K858: a TURN client stayed `peer_silent` after a hang-up that no report had told

The work on [K693](K693-stale-close-counts-an-outage.md) had left this open. If the peer's last report was lost, or came late from an instance that the TURN session had never heard, only the rendezvous relays knew of the close, and the session never asked them.
It now publishes its location every 4 s once the peer has been silent for 2 s, and applies the answer. Test: `TurnLateHangUpTest.OfAnInstanceThatWasNeverHeardEndsTheDegradation`.

Unlike an SDK it does not wait for a reopening, so a degradation can end a round trip before a new instance of the peer is heard.

No independent test of this fix has been made.
