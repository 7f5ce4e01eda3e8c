# K1046: an ICE restart out of a drained region failed if both participants had to move

**Found by** a model-run test of the clients, in 11 of 16 calls. They stayed on the drained relay, had a false `no_relay` for good, and lost up to 5 s at its stop.

**Cause.** Each new instance reported only to the peer's new relays, so the two old instances kept delivering to each other. Chromium checks no new pair of lower priority while the old one receives.

**Fix.** Until its client sends data, a new instance passes the peer's reports on to its former relay. The old instance then sends to the peer's new one, and the old pair falls silent while media arrives on the new pair.
A handover also ignores `receive_loss` in its first 1.2 s, because the peer's new instance can be heard before the report that excuses it.

Silencing the old pair at the successor's first notice was rejected on paper: no media would flow for 2.5 s.

**Test.** `TurnDrainedRegionTest`. Without the fix it lost 53 of 500 packets and had false statuses; it has no model of Chromium's pruning. The finder's script moved 8 of 8 calls on real processes, with gaps under 0.2 s.

**Cost.** Four more reports a second between two relays, for about 3 s.
