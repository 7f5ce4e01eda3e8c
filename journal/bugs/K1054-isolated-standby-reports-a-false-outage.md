# K1054: an isolated standby reports a false outage if Chromium's peer does not follow a takeover

**Found by** a model-run test of [K1051's fix](K1051-partition-between-turn-relays.md), in 7 of 7 calls. It precedes that fix. Chromium shared a relay with Firefox or aiortc, and that relay lost its trunks for 25 s.
The clients had no gap over 0.6 s. Chromium's participant had `peer_silent` throughout, and a complete record with a gap of 24.5 s.

**Cause,** from the sessions and the code. The standby takes over Chromium, which answers its check. The peer cannot follow, so the media stays at the old relay, and the new instance counts an outage.

**Fix.** An answer to the offer proves no outage. After a sibling's failure, the new instance reports no status until the client sends data, the peer is heard, or the client's checks exceed 3 a second.
libwebrtc sends one every 480 ms while its selected pair works, and every 48 ms otherwise. After 1.2 s without such evidence the instance also sends nothing to the peer or the sibling, and it ends at the sibling's next notice.

| Option | Result |
|---|---|
| End the instance after 3 s | Rejected on paper: each further check would start a session. |
| Keep its reports from the sibling alone | Rejected on paper: the peer's standby passes them on. |
| Leave every such outage to the control nodes | Rejected on paper: they write nothing while the relay still reports, as behind a firewall on its port. |
| Stop only the reports and notices | One of two real calls had 2.3 s of false statuses after the partition, because the client's checks reached the peer. |

A first version also called the client healthy after a real crash, and kept that status: an instance that had never had data or contact with its sibling took that for [K942](K942-primary-returns-from-an-outage.md)'s outage.

**Tests.** `TurnSharedRelayTest.PartitionDegradesNoClient*` failed without the fix. `FrequentChecksShowTheOutage*` guards the true status.
On real processes with Chromium and Firefox and a partition of 15 s, 2 of 2 calls had the false status, a recorded gap of 14 s and 0.36 s of real loss at its end. With the fix, 3 of 3 had no event, gap or loss.

**Cost.** After a crash, such a client's `peer_silent` comes after 3 to 3.6 s in place of 2 s. The control nodes' `no_relay` precedes both. The record keeps the standby's session, without counts, and its failover.
A pause of the shared relay that ends just as the checks become frequent, after 3 s, cost a further gap of 0.3 to 0.5 s in 2 of 2 calls.
