# K720: a relay's standstill made admission refuse calls

**Found by** a model-run test of the deadline proof, on real processes: after a standstill of 2 s, 42 of 60 admissions on an uncapped link got `link_capacity`.

**Cause.** `DeliverySampler` subtracts two monotonic clocks, and its base delay rises by only 1 ms a second. A standstill of the sender looked like a standing queue.

**Fix.** A jump of the delay that the reverse delay mirrors is no queue, and joins the base delay if it lasts for 16 acknowledgements.

**Test.** `DeliverySamplerTest`. The original case refuses no call in 100 s.

**What failed.** Moving the base at once took new jitter for standstills, and two `CongestionRegression` tests failed. Comparing with the round trip in place of the reverse delay took a queue that drained and
refilled for one, and `TrunkBypassTest` failed.

**Cost.** A queue that moves from the reverse direction to the forward one within a second is underestimated until it drains.

No independent test has tried this fix yet.
