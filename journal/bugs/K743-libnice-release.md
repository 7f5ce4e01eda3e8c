# K743: libnice's gathering counted as a hang-up

A model-run test gave webrtcbin both relays. In 18 of 36 calls the waiting peer got `call_ended`. libnice takes relayed candidates with one IP address for redundant, keeps the first that completes and releases the others.
If it kept one of the standby, the primary took the release of its last allocation for a hang-up.

An IP address for each relay and transport was rejected, because a relay of 0.3.0 refuses a permission for any other address than the one it derives. A primary that has carried no payload now tells the standby that the client has left.
A standby with an allocation answers and becomes the client's primary, which also keeps a ringing call from being released. Without an answer in 500 ms it is a hang-up. Test: `TurnRingingTest`.

Two related faults were found by reading, and shown in simulation. A release stayed pending for a client without RTP, so a later end of its TCP stream was a hang-up (`TurnStreamEndTest.IsNoHangUpLongAfterAReleaseWithOnlyADataChannel`).
And a release with a nonce that had just become stale got 438, so the hang-up counted as `lost` (`TurnRequestTest.ReleaseIsAcceptedWithANonceThatHasJustBecomeStale`).

**Cost.** A hang-up before the first payload reaches the peer 500 ms later. libnice may still keep an allocation over TCP although UDP works.

A model-run test of the fix reconnected webrtcbin with both relays after their restarts, and tried nothing more.
