# K1006: route changes that had cancelled stayed charged for an hour

A regression of the first fix of [K1000](K1000-standstill-cancelled-by-tolerances.md). **Found by** a model-run test of that fix, on real processes.

**How it showed.** With true clocks, a trunk took 290/290, 330/250, 290/210, 250/250, 210/290 and 180/320 ms. One direction of running and new calls then stayed silent.

**Cause.** Opposite standstills stayed covered until the trunk had its earlier delays, because a real one can cancel one that a route change has imitated. After a change of the round trip those delays never return.

**Fix.** That rule is undone. The two faults have the timestamps of two route changes, so it was a default against an undetectable fault, and it broke promise 3 with true clocks.
The delays are also compared only after a step of a report. Doing so after two imitated standstills took one run of [K1003](K1003-small-steps-of-a-trunks-delays.md) to 86%.

**Test.** `OppositeShiftsOfATrunksDelaysCancelOnAnotherRoundTrip` fails without the fix.

**Cost.** Seeds 1018538, 2052454, 2073864 and 2083410 of the property test have a false bound again, of 8 to 55 ms. Seed 2073864, whose shifts differ by 11 ms, has none since [K1122](K1122-steps-and-standstills-beside-route-changes.md).
The other three are of the first kind of [K1004](K1004-undecidable-false-bounds.md): `StandstillThatUndoesARouteChange*` plays the routes of each beside a twin with true clocks, and their proofs are equal.
