# K1141: a Chromium client that only listened needed up to 3.6 s to leave a cut path

**Found by** a model-run test of the clients, in 6 of 6 calls. Their records had the gap and no bad window.

**Cause.** [K960](K960-cut-to-a-healthy-turn-relay.md)'s relay probed a client whose media had stopped, or one that was heard but sent no feedback. A listener behind a cut is neither, so the relay waited for the peer's next check.

**Fix.** Missing feedback starts the probes for a client without media too.

**Tests.** `TurnAccessCutTest.CutOfAListener*` failed without the fix, and `NeitherLossNorAnOutageOfItsOwnLinkMovesAListener` guards against needless moves. The finder's script had gaps of 0.64 to 0.80 s with it.

**Cost.** A listener without transport-wide feedback gets about 3 probes a second.

**What remains.** A cut of only the uplink looks the same to the relay, so the record has an estimated gap of 0.7 s although the client lost nothing. That gap was 1.5 to 3.4 s.
The record of a cut lacks the bad window. A first version counted one, and a model-run test found it false in 8 of 8 cuts of the uplink, so that was undone.
