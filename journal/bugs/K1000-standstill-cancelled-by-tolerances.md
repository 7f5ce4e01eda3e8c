# K1000: a relay's standstill was cancelled by another change of about its size

**Found by** `RandomClockFaultTest.StandstillsOfRelays*` on new seeds. Seeds 2000000 to 2099999 had 10 false bounds, of up to 55 ms.

**How it was traced.** A line for each probe gave the trunk's sample, bounds, claim and steps, and the host's report, all relative to the true offset.

| Cause | Change | Seeds |
|---|---|---|
| A sibling had corrected the relay's report. A distant report that a stale offset had translated then tied with the sibling's, and the tie cleared the suspicion of the kernel. | A suspect kernel must agree with the narrowest report | 203316, 405019, 2014156 |
| Each step and standstill adds its tolerance to their sum. After a correction, that sum could contain zero beside a second standstill of 20 ms, or a wide report. | When a step cancels the sum, the trunk compares its delays with those before the first event, and covers the difference | 1007054, 2035941 |
| A partial exchange measured 93 of 100 ms, and the retained claim moved by just that | It also gets the measurement's tolerance | 2010252 |
| One probe showed the standstill and its correction, before the bounds had moved. The claim left the old offset while a caller's link still had it. | The link keeps its earlier claim whenever the claim finds a standstill | 5070721 |

**Tests.** `StandstillsThatOtherChangesNearlyCancelGiveNoFalseBound` has these seeds, and the two of the former expected failure. `StaleOffsetOfADistantTrunkDoesNotConfirmAKernelThatStoodStill` has the first cause alone. Both fail without the fix.

**Cost.** While a standstill is covered, the claim is 5 ms wider. [K1004](K1004-undecidable-false-bounds.md) has the counts.

**What failed.**

- Keeping opposite standstills covered until the earlier delays return silenced calls with true clocks, and was undone ([K1006](K1006-cancelled-shifts-stay-charged.md)).
- Keeping the sums of the opposite standstills let small route changes add up: long calls fell to 72% in the scenario of [K1003](K1003-small-steps-of-a-trunks-delays.md). Only the longest in each direction is kept.
- Taking the earlier delays from a report that no baseline had confirmed made the correction of a false reboot look like a step.

The earlier delays are not saved across a restart, so one between two such faults leaves the earlier behaviour.
