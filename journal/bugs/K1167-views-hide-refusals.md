# K1167: no view showed why calls got 429 on a configured link or at `max_calls`

**Found by** a model-run test of the operator's tools, on real processes. `status` said "No problems." while every call was refused, and `links` showed no capacity. 0.3.0 does the same.

**Cause.** The views had only the relays' measurements. A link counted as full only while it shed, which admission prevents.

**Fix.** A region link's capacity is the lower of the configured and the measured one. A configured link without room for one more caller's default audio is a problem, and so is a full ledger.

**Test.** `MeshViewTest.ReservedLinkAndFullLedger*`.

**Limit.** A call with a higher audio rate is refused earlier. A link with only a measured capacity is named while it sheds.
