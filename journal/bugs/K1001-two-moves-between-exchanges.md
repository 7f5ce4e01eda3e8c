# K1001: two moves of clocks between two exchanges of a caller's link hid each other

**Found by** `RandomClockFaultTest.StandstillsOfRelays*` on new seeds: five cases, with bounds that were false by 8 to 488 ms.

| Cause | Fix | Seeds |
|---|---|---|
| After a failover to a relay that was last measured long ago, audio from before the sender's standstill was replayed with that link's old offset. A miscounted suspension or the relay's standstill had changed it meanwhile. | A link whose offset had expired serves no earlier stamp, like a new link ([K713](K713-replay-after-a-senders-standstill.md)) | 2093603, 3042443, 4016218 |
| The first link to answer after an overcounted suspension had missed an earlier standstill, and showed only their difference. The peer was not told that the clock had gained time. | The gain is measured after the moves that other links have reported | 3060429, 3092547 |

**Test.** `OppositeMovesOfTheSendersClockGiveNoFalseBound` has a false bound on all five seeds without the fix.

**Cost.** A replay through a link that was not measured for 3.5 s needs the receiver's retained bound.

**What failed.** Lowering the old offset by the moves that other links had measured fixed the first two seeds, but not the relay's standstill, which no other link sees.
