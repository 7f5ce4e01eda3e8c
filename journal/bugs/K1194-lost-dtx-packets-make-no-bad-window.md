# K1194: a few lost packets of DTX make no window bad (open)

**Found by** a model-run check of a recorded mesh, on real processes: `bad_window_count` was 0, although half of the few packets of one window were lost in a cut that ended just after it. The packet counts were right.

**Cause (read, not traced).** Lost packets are dated by the packet that reveals them, so they fall into the next window. That one is full of speech, and stays above 98%.

No fix was tried. The losses of a sender that pauses could be spread over the outage.

**Test.** The expected failure `PausingSenderTest.LossOfDtxPacketsAtTheEndOfAWindowIsExpectedToBeMissed`.
