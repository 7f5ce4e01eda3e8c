# K1121: a wide report cancelled a trunk's record of a step or a standstill

**Found by** `RandomClockFaultTest.FalseKernels*`: 7 of the 16 false bounds in 4,000 cases, of up to 165 ms, and six more in later cases. A line for each probe gave the trunk's state relative to the true offset.

**How it showed.** A relay whose kernel is suspect reports the time of a distant kernel, which is as wide as the trunk's round trip. That report later narrowed to a false time, and the trunk gave it full credit.

| Cause | Change | Seeds |
|---|---|---|
| A wide report made the sum of the steps contain zero, which ended it. The offset from before the steps prevents that, but a standstill discarded that offset. | A standstill moves it, and a baseline is made from it | 301216, 301903, 302554, 302606, 302772, 302849, 303209 |
| A step that was announced beside a wide report was counted again when the report narrowed | It keeps the earlier offset, and moves the last report | 305161, 9009413, 9042797 |
| The stable delays were taken from the midpoint of a wide report, and then matched after a standstill | They come from the narrowest report, or from a baseline that ends | 305262, 9051316 |
| A wide report that ended within the confirmed offset of a baseline was accepted | The claim covers both | 316614 |

**Test.** `WideReportDoesNotCancelAStepOrAStandstill` has these seeds, each of which has a false bound without the fix, and 9058448, which had one with a part of it. They were not played on real processes.

**Cost.** After a standstill, a trunk with a wide report has less credit until the report narrows. [K1004](K1004-undecidable-false-bounds.md) has the counts.
