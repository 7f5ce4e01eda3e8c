# K1049: an ICE restart never moved a Chromium client whose peer is an SDK participant

**Found by** a model-run test of the clients, in 6 of 6 calls. They stayed in the drained region, whose stop ended them.

**Cause.** The remote candidate is the same after the restart, so no new pair outranks the one that receives, and Chromium checks none. The new relay waited for a check, and the old one dropped the peer's checks with the new fragment.

**Fix.** The new relay announces the client's permissions to the former one. That passes it the peer's first check of the restart, and the new relay takes over with it as a standby would.

Serving from the first permission on was rejected on paper: an offerer has permissions before its answer, which may never come.

**Test.** `TurnSdkPeerTest.PeersCheckMovesTheClient*`, which failed without the fix. The finder's script moved 6 of 6 calls on real processes, and the stop of the region then cost 0.14 s at most.

**Cost.** One notice for each permission of such a restart. Both relays need the fix.
