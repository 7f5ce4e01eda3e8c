# K947: calls in a drained remote region lost all audio when one of its relays stopped

**Found by** a model-run test of [K837's fix](K837-stop-after-a-policy-drain.md), with 12 relays. Calls that were admitted during the drain had no audio for good, beside three running siblings.

**Cause.** A ticket names one relay of a region without live relays, even a stopped one. Relay lists named drained relays only in a mesh with fewer than 8 others.

**Fix.** A relay list has up to three relays of the caller's own region, drained or not. The ticket names one that runs.

**Tests.** `DrainedRegionOfALargeMeshTest` and `AbsentRelayTest.TicketOfADrainedRegionNamesARelayOfItThatRuns`. Both failed without the fix; the first had 63% of 12 s of audio, and no move to the sibling.

**The last 0.5 s.** At the stop, the callers first tried the far relay of their ticket, which is cheaper than a sibling outside their home region. A link of over 280 ms now waits up to 5 s from the stop
while a near relay answers. The first test lost audio without that, and now loses none.

**Cost.** While a region is drained, its callers learn of up to three fewer relays elsewhere.

The finder's script passes on real processes with the fix (one run).
