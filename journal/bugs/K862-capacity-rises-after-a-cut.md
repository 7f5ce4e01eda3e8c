# K862: one report after a cut raises a trunk's capacity

**Found by** a model-run simulation of the fix of K861, which changed the timing of `nearly_full_link_recovers_after_a_cut`.

**How it showed.** After a cut of 0.8 s, a link of 0.95 Mbit/s was paced at 1.5 for a second, and lost 70 to 85% of what was sent.

**Cause.** After an outage the model takes only periods that deliver more than the capacity. The first acknowledgements have an inexact rate, so that selects the outliers,
and no later period could correct one.

**Fix.** The rate over 200 ms must exceed the capacity too. That scenario then failed on 0 of 16 seeds against 1 (simulated). Two other short cuts were unchanged.

**Test.** `CapacityEstimatorTest.SingleFastReportsAfterAnOutageDoNotRaiseTheCapacity`.
