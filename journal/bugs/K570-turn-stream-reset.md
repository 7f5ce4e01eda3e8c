# K570 and K572: a reset stream ended a TURN call, and a trailing attribute failed a request

**K570.** The end of a TCP connection counted as the release of its allocation. A middlebox or a change of network thus gave the peer `call_ended`, and completed the record (simulated).
Telling a FIN from a reset was rejected, because proxies send either. Now only a Refresh with a lifetime of 0 is a release. The end of the last allocation is a hang-up if the client has released any since its last media,
which also covers a close whose other Refresh is lost. A client that exits without one counts as lost, as an SDK's process does. Test: `TurnStreamEndTest`.

**K572.** RFC 8489, section 14.5, ignores what follows MESSAGE-INTEGRITY. libre reports such an attribute as unknown, which gives 420. After that was fixed the test still got 401: libre also computes the
MAC as if nothing but FINGERPRINT could follow. Test: `TurnRequestTest.UnknownAttributeAfterTheIntegrityIsIgnored`.

The same reading against RFC 8656 and RFC 8489 left the deviations that [docs/turn.md](../../docs/turn.md#limits) lists, among them empty payloads. Channel numbers up to 0x7fff are accepted for clients of RFC 5766.
