# K1050: after a takeover from a live shared relay, both participants stayed `degraded`

**Found by** a model-run test of the clients: after a pause of the relay in 6 of 6 calls, with a false gap of 3 s, and after a cut of the clients' paths in 3 of 6.

**Cause.** The two old instances heard each other, which ended their doubt about a takeover. They reported `receive_loss` after the successors' last status, and counted the whole pause as an outage.

**Fix.**

- An instance reports no status while it is in doubt and its peer was at the same relay, or for the first 3 s in which it cannot reach its client. Its counts end where the doubt began.
- An instance that leaves its client while degraded asks the successor to repeat its status. This covers any other order of the two relays' events.
- The successor's notices name the first RTP packet that it has delivered, from which the old instance counts the gap between them. Without that, the records had about 0.1 s for gaps of 0.7 s.

A first version asked where the peer is now, and failed on real processes, probably because the reports of the peer's successor had waited in the socket.

**Tests.** `TurnSharedRelayTest.PausedRelayReportsOnly*`, `RelayThatCannotReach*` and `RecordsHaveTheAudio*`, and `TurnFailoverTest.SuccessorRepeatsItsStatus*`, which failed without their fixes. 
On real processes, none of the finder's 18 calls ended degraded or had a false gap. Three of 36 records had 0.1 s for a gap of 0.4 to 0.7 s, and the others were within 0.2 s.

**Cost.** About 17 bytes in each notice. A status of a client that no relay reaches can be 3 s late.

**A regression.** A model-run test cut the trunk between two relays that were each other's standby. The frozen instances kept reporting their last reception, so 11 of 14 calls had `send_loss` for the whole cut.
Such an instance now reports good reception while it hears its peer. With that, the finder's script ended the status after 2.6 s in 4 of 4 calls. It has no test in the project.

**What remains.** A relay of 0.3.0 does not ask for the repetition, so its drain leaves two Chromium clients that shared it with a false `receive_loss` ([K1055](K1055-drain-of-an-old-relay-leaves-a-status.md)).
