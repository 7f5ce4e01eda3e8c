# K984: earlier drains by policy delayed a caller's move out of the next region

A regression of [K833's fix](K833-drained-callers-overload-links.md). **Found by** a model-run test of the runbook, on real processes.

**How it showed.** Callers that had left a drained region took 19 to 85 s to leave the next one, and up to 321 s for a third, where the manual says 1 to 9 s. No audio was lost.

**Cause.** Each attempt to leave a region multiplied the wait by 16, also one that succeeded, and only a return to the home region reset it.

**Fix.** The count belongs to the region that is drained. It starts again when the caller's relay is drained in another region, or no longer drained in that one.

**Test.** `PolicyDeadlineTest.EarlierDrainsDoNotDelayTheMoveOutOfARegion` fails without the fix. The finder's script now has 4 to 11 s for each of three drains (one run).

**Cost.** A caller forgets its failed attempts from one drained region once it is on a drained relay of another.
