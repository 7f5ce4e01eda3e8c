# K70: a continuous search never retried a failed relay early

**Found by** model-run traces of failing seeds (`traces/own_region_returns_during_a_search.toml`).

**Symptom.** Callers behind a slow link did not dial their own region's relay for 5 s and more after it had returned.

**Cause.** Retry delays were cleared only at the start of a search. They grew to 30 s for a region that was down when the call was admitted.

**Fix.** While a call is interrupted and recovers, the relays of the caller's region and the primary that a fresh report names have a retry delay of 300 ms.
The budget of dials still bounds their rate.

**Test.** `search_retries_the_callers_own_region.toml` failed on 20 of 20 seeds before, and on 0 of 40 after.

**Cost.** More hellos to dead relays of the caller's region, only while the call has no audio.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix, and compared simulated crashes and returns of a region with ec7ab6e. Nothing found.
