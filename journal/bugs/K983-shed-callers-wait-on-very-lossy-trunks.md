# K983, open: shed callers do not bypass trunks that are full and lose 80%

A regression of [K1087](K1086-lane-backlog-makes-old-calls-late.md), also against 0.3.0. **Found by** a model-run test of that fix, on real processes.

**How it shows.** All trunks between two regions are capped and lose 80% one way, and the callers' own links to the other region are clear. Flows had gaps of 11 s in 4 of 6 runs, against at most 4.6 s before the fix and 3.8 s on 0.3.0.
Simulated on 12 seeds, 80.5% of the audio is on time, against 85.8% before the fix and 82.8% on 0.3.0.

**Cause.** A caller whose route sheds its audio takes no link between the regions, because that link usually crosses the same bottleneck. Here it does not, and the caller cannot tell.

**What failed.** Ending the wait after 1.5 s even if receipts arrive changed nothing, so the waiting calls are the shed ones.

**Why the fix stays.** Without it, a plain overload of a link leaves the oldest calls 65 to 77% of their audio for as long as it lasts, and a relay's crash can make the overload permanent. That needs no unusual fault.

**Left to try.** Let the relay report its trunk's random loss, and permit the bypass if the link to the remote relay has far less: the two then share no path.

**Test.** `callers_wait_on_very_lossy_full_trunks` is the expected failure.
