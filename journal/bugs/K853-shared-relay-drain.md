# K853: the drain of a relay that two Chromium clients shared interrupted their call

A model-run test drained the relay of six calls within one region. Gaps were up to 6 s, and the relay ran until its timeout.

Both standbys took over at once, and each new instance sent its reports to the relay that it knew, the draining one. So each heard only the other's old instance. Once the controlling client had moved, its media still went through the
old instance of the controlled one, which therefore never saw media on the offered pair and stayed.

A notice now names the peer's relays as the serving instance knows them, and is sent when they change. The new instance starts with them, and sends a further report there if it knows the peer elsewhere. Passing the peer's reports on to the
sibling was rejected, because they may have crossed it already.

A run through rolling restarts then showed three more faults. The old instances returned to each other, which kept both old pairs alive and counted the packets of the new ones as lost, so an instance that has handed over
sends no reports and counts no further loss. It could report a degradation after its successor's status, so it reports none. And the client's checks of its old pairs kept it until the drain's timeout.

On real processes the six calls then had gaps of at most 100 ms and lost no packet. Test: `TurnSharedRelayTest`.

A model-run test of the fix found drains of four local calls free of gaps above 0.2 s, and found [K859](K859-local-turn-deadlock.md).
