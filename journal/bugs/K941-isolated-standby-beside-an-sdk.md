# K941: an isolated standby still took over if the peer was an SDK

**Found by** a model-run test of [K850's fix](K850-isolated-standby.md). The idle standby of a Chromium client lost its trunks for 15 s, and took over in 7 of 7 calls.
Records had 551 to 987 missed packets where the browser had lost 20 to 43, and two calls had `no_route` for 14 s.

**Cause.** The standby skipped its check for isolation if the sibling was among the peer's relays, and counted itself as a reachable one. An SDK's ticket lists up to six relays that it does not use.

**Fix.** Both shortcuts apply only to a TURN peer. An SDK moves by itself, and its first packet at the standby starts the takeover.

**Test.** `TurnSdkPeerTest`, whose isolation cases failed without the fix. The tester's script passes on real processes (one run).

**Cost.** None measured: the offer after a crash still comes within 500 ms.

**Its tester** saw gaps under 0.5 s after a shared relay's crash.
