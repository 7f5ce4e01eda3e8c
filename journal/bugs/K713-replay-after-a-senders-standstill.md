# K713: audio from before a sender's standstill arrived seconds old

**Found by** a model-run test of the deadline proof, on real processes.

**How it showed.** A sender's uplink failed, and its clock then stood still for 3 s. 15 of 24 calls delivered packets that were up to 3.4 s old.

**Cause.** The search reached a relay that had not been measured, and the replayed audio was translated with that link's new offset. Only a link with an exchange
from before the standstill covered it. The receiver's retained bound had the same fault: a bound from a newer packet served older ones.

**Fix.** A clock can stand still at any time, so a lower bound holds only for stamps after its measurement.

- A link translates no packet that was stamped before its first exchange. The receiver's retained bound serves those.
- If an exchange raises the bound by over 10 ms, earlier stamps keep the former one.
- A retained bound serves no packet with an earlier stamp than the one that proved it.

**Tests.** `CallerClockMoveTest.ReplayThroughANewRelayAfterASenderStandstillKeepsItsAge` fails without the first rule or the third, and so does
`RandomClockFaultTest.MovesOfCallersClocksGiveNoFalseBound`. `AccessClockTest.BetterLowerBoundDoesNotServeEarlierStamps` has the second. The original case has no late packet in 24 calls.

**Cost.** A replay through a new relay is lost if the receiver has no bound yet.

**What remains.** The packets that a new call holds until its first exchange are translated by it, since every call would otherwise lose its first audio. A standstill in
that time is not seen. A sender of 0.3.0 keeps the bug, because its false translation is all that the receiver gets.

No independent test has tried this fix yet.
