# K942: a TURN client's former primary falsified its status and record after a network outage

**Found by** a model-run test of TURN with Chromium. The primary's host was cut off for 15 s, and the client moved to its standby in 0.3 s. After the outage the client had `no_relay` in the event stream for good,
and its record had a gap of 9.6 s where the capture had 0.3 s.

**Cause.** [K742](K742-turn-move-records.md) taught an instance to doubt its own observations after a stall. A relay that is cut off runs, gets no notice of its sibling, and took the move for an outage.

**Fix.** While the sibling has been unreachable since about the client's last data, the session counts the time as a stall (`SiblingRelay::may_have_taken_over`). It keeps its status, and ends as `moved` when the sibling's notice arrives.
The control nodes report a relay that is cut off, as before. A client that vanishes 2.5 s before or 5 s after its standby is still reported.

**Test.** `TurnFailoverTest.PrimaryThatReturnsFromANetworkOutage...`, which had the same gap of 9,600 ms without the fix, and `.ClientThatVanishes*`. The tester's script passes on real processes (one run).

**Cost.** If a client and its standby vanish within those seconds, only its peer gets an event, until the standby returns or the allocation expires. The serving relay checks its sibling's path once a second.

**On hold.** A later model-run test found the bug in 6 of 24 calls without a track, whose RTCP is further apart than 2.5 s. The client's last check now counts too, for 3.5 s.
`TurnFailoverTest.PrimaryThatReturns...OnHold` failed without that.
