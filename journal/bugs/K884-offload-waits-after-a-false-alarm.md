# K884: flows stayed on a narrowed trunk after its false alarm

Found by a model-run sweep of the regression scenarios on new seeds. All figures are simulated.

**How it showed.** `sibling_trunk_bypasses_a_narrowed_trunk` had bad windows on 2 of 12 seeds.

**Cause.** A trunk that narrows is suspect for a moment, and its flows leave and return. For 600 ms after a failure, the ingress takes an overload for the replay on a detour, and moves nothing.
It did so for the narrowed trunk too. Meanwhile that trunk advertised its limit, which ends the duplicates on its sibling.

**Fix.** The wait does not apply to the path that failed, which has carried no replay.

**Test.** `FailoverSeedRange` with that scenario. Seeds 1004 and 1007 fail without the fix, and none of eight with it.

**Cost.** Not measured. A trunk that raises a false alarm can be offloaded up to 600 ms sooner, on a notice that may still count its backlog.
