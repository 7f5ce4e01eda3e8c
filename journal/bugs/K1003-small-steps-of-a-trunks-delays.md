# K1003: steps of 10 ms in a trunk's delays gave long calls gaps of 3.5 s

A regression of [K715](K715-false-bound-outlasts-its-evidence.md). **Found by** a lead of a model-run test.

**How it showed.** Each delay of a trunk took 210, 220 or 230 ms at random every 4 s, with true clocks and access links of 30 ms. Simulated, 48 sequences of 135 s:

| Build | Runs under 100% | Worst run |
|---|---|---|
| 219f7c06, the first 16 | 0 | 100% |
| Before | 16 | 75.1% |
| Now | 2 | 98.6% |

**Cause.** Opposite steps imitate a standstill of 10 or 20 ms, which must be covered. But the link also widened its claim by twice that move, which is meant for wall clocks that have changed too, because a standstill counted as such a change.
And a route that returned one delay at a time cancelled nothing, so the imitated standstills added up.

**Fix.** Only a step of a report widens the claim. The standstills end when the trunk has its earlier delays again.

**Test.** `SmallStepsOfATrunksDelaysDoNotAddUp` has a cost of 105 ms without the fix, where it allows 81.5 ms.

**Cost.** Route changes that hide a real standstill to within 5 ms end its cover, as a single one always did.

**What failed.** Any report that contained the earlier delays counted at first. One that had widened to cover a standstill then ended that cover (seeds 4007261 and 4014634).
