# K1144: a Firefox participant that opened a second connection lost audio to its first

**Found by** a model-run test of the clients, in 5 of 6 calls. The new connection got about half of the packets, or did not connect. The records were complete and showed no loss.

**Cause.** The relay delivered to a client without libwebrtc on the pair of its last datagram. The first connection sends until its consent expires.

**Fix.** An older ICE session gets no media while a newer one that has sent data is heard. That ends after 6.5 s of the newer one's silence, or with its release.

**Test.** `TurnUnsteeredClientTest.NewerConnectionGetsAllMedia*` failed without the fix. With it, the new client of the finder's script missed at most one packet in each of 6 calls.

**Cost.** If the newer connection vanishes, the older one gets media 6.5 s later.
