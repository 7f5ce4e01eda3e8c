# K806: admission counted a detour through a drained region

**Found by** a model-run test of the core. A link for 4 calls got 12, because its only detour crossed a drained region, and half of the flows lost audio.

**Cause.** `LinkBudget` used every usable trunk. Routing does not offload to a drained relay.

**Fix.** While the direct link is usable, a detour crosses only regions with a live relay. If the link is cut, calls ignore the rule, and so does the budget.

**Test.** `LinkCapacityTest.DetourThroughADrainedRegionAddsNoCapacity`.

**Cost.** During a region's drain, calls that only its links could hold get 429.

**Its tester** saw 4 of 12 calls admitted, all whole.
