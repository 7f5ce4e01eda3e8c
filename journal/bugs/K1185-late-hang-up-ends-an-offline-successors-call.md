# K1185: a late hang-up ended the call of a successor that was offline

**Found by** a model's reading of [K691](K691-hang-up-after-a-long-outage.md), and shown on virtual time. One device closes the call offline, a second opens it and then loses its network for over 10 s, and the peer restarts. When the first device returned, the peer got `call_ended`.

**Cause.** Only the successor's relay and the peer's former process knew of the successor, and the relay forgets it with its session.

**Fix.** After 5 s of silence of an instance that has had a predecessor, its primary publishes when it last heard it. The rendezvous relays keep that for 3 minutes, like a hang-up, and refuse an older one.

**Cost.** One location for each such silence. Rendezvous relays of 0.3.0 keep it for 13 s.

**Test.** `OfflineSuccessorTest`.

**What remains.** A hang-up is repeated for an hour, so it wins after those 3 minutes (the expected failure `OfflineSuccessorTest.LateHangUpIsExpected*`). Keeping the locations for an hour would displace real hang-ups from the bounded table.
The successor's return withdraws it.
