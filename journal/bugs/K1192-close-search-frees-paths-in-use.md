# K1192: the search after a close crashed the application

**Found by** a model-run check of a recorded mesh, on real processes, in 1 of 16 runs with [K1029's fix](K1029-hang-up-dials-one-relay-at-a-time.md), which caused it. A call was closed 0.9 s into an outage, and its process got `SIGSEGV` 1.3 s later. No release had it.

**Cause.** The search freed the dials that had stopped at the close. `CandidatePairTable` is not updated after a close, so it still pointed to their paths, and chose the probes of the next hang-up from freed memory.
The first crash of that fix had the same cause, and skipping a missing path had only hidden it.

**Fix.** The removed connections live as long as the call. No packet is sent on a path without a link.

**Cost.** The memory of those dials, until the close ends.

**Test.** `HangUpSearchTest.ReachesThePeerIfTheCloseIsInAShortOutage`. It needs a memory checker, as in CI's `sanitize` stage: Valgrind reported the invalid read without the fix.

**The same mistake elsewhere.** A model's review and a model-run test of the fix both found that a dial after a close could evict a path, if all 32 are in use. That case precedes K1029's fix, and 0.3.0 does not have it.
With an allocator that unmaps freed blocks, 12 of 12 applications crashed that added a network 1 s into a cut and then closed. With the usual one, none of 24 did.

A closed call now evicts no path, and sends its hang-up on those that it has. The tester's 52 runs then had no crash, and every peer got `call_ended`.
Valgrind reports the invalid read in `HangUpSearchTest.ReachesThePeerIfANetworkIsAdded*` without that.
