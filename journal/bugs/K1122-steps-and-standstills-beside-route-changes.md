# K1122: a trunk lost the true offset among several steps, standstills and route changes

**Found by** `RandomClockFaultTest.FalseKernels*`, in 240,000 cases. The bounds were false by 13 to 77 ms.

| Cause | Change | Seeds |
|---|---|---|
| Beside a step, the claim covered all shifts as standstills, or none. Only some were. | It covers the range of the shifts, before and after the step | 302637, 303119, 339398 |
| Of two standstills beside an opposite shift, or the two parts of one, only the longer was covered | Once causality has proven one, the shifts of each direction add up | 9006952, 11078876, 13086794 |
| Causality refuted the sum of two shifts, which ended both | Each is tried alone | 329726 |
| One probe before a standstill was measured, it made the time before a step seem impossible, which ended the step | That waits until the bounds have not moved for 3.5 s | 306371, 309308 |
| One exchange that took a part of each of two routes cancelled a standstill or a step | A shift that would cancel them needs a second exchange | 312665, 312911, 324070 |
| A standstill that would have cancelled an earlier step was missing from the claim and the baseline | Both include it | 315858 |

**Test.** `StepsAndStandstillsBesideRouteChangesGiveNoFalseBound` has these seeds, and `StandstillsThatOtherChanges*` the last of the second row, each of which has a false bound without the fix. They were not played on real processes.

**Cost.** A route that returns regains its credit one exchange later. Of 4,000 cases with true clocks, 60 end without credit, against 61.

**What failed.** Keeping the step, but accepting the new report meanwhile, made that report the narrowest claim, which then outlasted the standstill's detection (seeds 303297 and 310990).
