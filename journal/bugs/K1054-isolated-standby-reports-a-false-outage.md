# K1054: an isolated standby reports a false outage if Chromium's peer does not follow a takeover

**Found by** a model-run test of [K1051's fix](K1051-partition-between-turn-relays.md), in 7 of 7 calls. It precedes that fix. Chromium shared a relay with Firefox or aiortc, and that relay lost its trunks for 25 s.
The clients had no gap over 0.6 s. Chromium's participant had `peer_silent` throughout, and a complete record with a gap of 24.5 s.

**Cause,** from the sessions and the code. The standby takes over Chromium, which answers its check. The peer cannot follow, so the media stays at the old relay, and the new instance counts an outage.

**Open.** No fix was tried. During the partition the standby sees what it would after a crash, when the status is true (`ClientWhosePeerDoesNotFollowIsDegraded`). The record could be corrected afterwards:
an instance that has never heard the peer should drop its counts when it learns that the older one went on delivering.

`TurnSharedRelayTest.PartitionIsExpectedToDegrade*` shows the status.
