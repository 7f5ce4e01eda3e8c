# K719: jitter made `status` name true clocks as faulty

**Found by** a model-run test of the deadline proof, on real processes: on trunks with 60 ms of jitter, 53 of 60 views named a clock as contradicted.

**Cause.** Two exchanges near the least round trip that differed by 10 ms counted as a standstill. Under jitter, that round trip still includes a queue, in either direction.

**Fix.** The move must also exceed three times the median distance between the last 11 samples.

**Test.** `JitterIsNotTakenForAStandstill`, with 400 relays. With 2,000, none is named. A first version used the second nearest of four samples, and named 9 of 200.

**Cost.** On such a trunk, a standstill of under about 100 ms does not widen the credit. A sibling's trunk still shows it.

No independent test has tried this fix yet.
