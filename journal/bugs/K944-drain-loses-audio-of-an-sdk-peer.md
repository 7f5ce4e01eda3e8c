# K944: each drain of a Chromium client's relay lost up to 0.7 s of an SDK peer's audio, unreported

**Found by** a model-run test of TURN, in 10 of 10 drains. Neither the event stream nor `quality` showed the loss.

**Cause.** The SDK seals for the standby's instance from its first report on, but keeps the former egress while that answers. The former instance still served, so it passed nothing on, and it could not open those packets.

**Fix.** A serving relay that drains, or whose sibling serves too, passes on to the sibling what it cannot open. That also covers the SDK of 0.3.0, which a change of the SDK's routing would not.

**Test.** `TurnSdkPeerTest.DrainLosesNoAudioOfThePeer` lost 24 and 12 of 410 packets without the fix, and none with it.

**Cost.** Such a relay decrypts each packet for a TURN client twice.

The finder's script passes on real processes with the fix (one run). It lost 1 packet in four drains.

**Its tester** still saw 3 to 6 lost packets, in place of 15, at the SIGTERM of a relay that the SDK peer shared, on a loaded host.

**The rest.** An SDK that shares the relay moves to the same standby, and addresses the former egress from there. That relay could not pass the packet back to its ingress.
The ingress now delivers a packet itself if it is sealed for a TURN instance that serves there (`CallerSession::select_local_egress`). Letting the old instance open such packets was rejected on paper, because both would deliver a duplicate.
`TurnSdkPeerTest.StopLosesNoAudioOfThePeer` lost 4 of 410 packets without that. It costs a table lookup for each packet of an SDK whose peer's standby is its ingress.
