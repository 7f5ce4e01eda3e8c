# K1027: a replaced instance counted its successor's time as an outage

**Found by** a model-run check of a recorded mesh, on real processes: `quality` expected 54 packets that the successor had received. On virtual time, a device that was offline for 3 s before a move to another, and 30 s after it,
gave its participant 1,634 lost packets in place of 150, a gap of 33 s, and 7 bad windows.

**Cause.** An instance estimates an outage until it learns that it is replaced, and `quality` sums all instances.

**Fix.** The relay's notice has the successor's start, on the older instance's own uptime, so a wait in a socket does not shift it. The estimate ends there, or at the last packet if that is later.

**Cost.** Up to 5 bytes in that notice. What the successor loses in its first second is counted by neither.

**Test.** `InstanceOrderTest.OutageOfAReplacedInstanceEndsWhenItsSuccessorStarts`, which failed without the fix.

**What remains.** An instance that is closed while it is offline, or that shares no relay with its successor, gets no such notice before it sends its counts (the expected failure `InstanceOrderTest.OutageOfAClosedInstanceIsExpected*`).
A control node could scale the estimate by the overlap of the two lifetimes, but it has no times for the gap, the windows and the freezes. That was not built.

An instance that closes offline has no evidence of its successor, so `wovenline_close_call` must return the estimate. `quality` is documented as the sum of those results, and a model-run checker of a recorded mesh requires that.
A correction at a relay or a control node would break that equality, so it was not built either. The excess packets are all in `estimated_packets`.
