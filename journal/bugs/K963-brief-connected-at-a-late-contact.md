# K963: an online peer and a muted opener were briefly `connected` after an offline opening

**Found by** a model-run test of [K737's fix](K737-false-connected-and-late-drops.md): 240 to 360 ms of `connected` between `unreachable` and `degraded`, in 5 of 5 calls.

**Cause.** The losses before the first contact count one deadline later. The status waited only in a caller that had offered audio during its own outage.

**Fix.** A caller whose first contact reveals such losses stays `unreachable` until they are judged, and reports that. A peer that has offered audio waits for the verdict.

**What failed.** Waiting after every late first contact gave a false `degraded` event when a ringing TURN client answered.

**Test.** `OfflineOpeningTest.NeitherAnOnlinePeer*`, which failed without the fix. **Cost.** If that audio arrives after all, `connected` comes up to 700 ms later.
