# K1051: Chromium calls in one region lost up to 3.7 s of audio when a relay's trunks returned

**Found by** a model-run test of the operator's tools, in 11 of 20 calls. Release 0.3.0 had no gap, and false `no_relay` statuses instead.

**Cause,** from a trace of both relays. A standby that cannot reach a shared primary takes over, and both relays then answer checks. After about 5 s Chromium returned to the old pair. Once the relays met again, the peer sent only to the newer instance,
which had no client and ended. [K942](K942-primary-returns-from-an-outage.md) had made the old instances outlast the cut.

**Fix.** The newer instance says in a notice that its client's data has stopped. If the older one gets that data, it starts a new instance as a handover, which the peer follows.
A gap in the RTP sequence numbers is no loss if the sibling was serving or unreachable in it; without that, the counts of [K960](K960-cut-to-a-healthy-turn-relay.md) had gaps of 5 s for packets that the other relay had delivered.

Dropping the client's checks at the old relay was rejected on paper: it cannot tell a client that has moved from one on hold, whose call that would end.

**Test.** `TurnSharedRelayTest.ClientThatReturnsDuringAPartition*` delivered 531 of 1,230 packets without the fix. The finder's script had gaps in 4 of 4 calls before it, and none over 0.12 s in 8 calls with it.

**Cost.** One more session in such a record. While a client's standby is down, its record lacks long gaps of the peer's uplink. An instance that delivers nothing keeps the path to its sibling under probes.

**A false gap.** One of those 16 records had a false gap of 2.9 s. Eight more real calls did not repeat it, but the code has a cause of that size. The newer instance counts the audio between its last delivery and the first of its successor,
which the old relay had delivered meanwhile. It does so only if it misses the successor's first notice. An instance that reclaims a client now names no first packet, at no cost.
`TurnSharedRelayTest.AudioOfTheOlderInstanceIsNoGap*` had a gap of 3.5 s without that, at one of its four offsets.
