# K1005: a report that covered a false time ended a baseline

**Found by** `RandomClockFaultTest.FalseKernels*` on new seeds: five of 4,000 cases, with bounds that were false by up to 117 ms.

**Cause.** After a region's false step and a reboot, a relay's report covered the true and the false time, so it matched the baseline. A step or a standstill ends a baseline that the last report has reproduced, and a route change imitated one.
The report then narrowed to the false time, which nothing opposed any more.

**Fix.** Only a report that is at most 35 ms wider on each side than the confirmed offset ends the baseline.

**Test.** `WideReportDoesNotEndABaseline` has the five seeds, each of which had a false bound before. 15 of the 4,000 cases still have one, against 20. The three of those that were traced have two or more uncorrected faults beside a route change.

**Cost.** A relay whose report is that wide keeps its baseline across a standstill, so it has no credit until it reproduces the earlier delays. As many cases with true clocks end without credit as before, and
400 seeds of `search-faults --unreported-clock-faults` fail on the same three.
