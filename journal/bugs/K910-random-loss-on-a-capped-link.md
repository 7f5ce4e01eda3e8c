# K910: random loss on a capped link reduced video to nothing, again and again

All figures are simulated.

**Found by** `AccessRateControllerTest.RandomLossDoesNotLowerTheCapacityOfALimitedLink`, when the fix of K106 changed its timing.

**Cause.** Pulses and key frames fill the link's queue, so each loss signal counted as loss behind a queue, which gets three further rounds. They lowered 600 kbit/s to 110, until one had little loss by chance
and confirmed that limit. The loss was never learned, so the cycle repeated every 7 s.

**Fix.** If the link's own queue has just measured the capacity, and has drained, the loss that remains is random.

| Video0 on time, %, 5 seeds | Before | After |
|---|---|---|
| 0.8 Mbit/s with 10% of loss | 84 | 97 |
| 1.5 Mbit/s with 6% | 90 | 99 |
| 1.5 Mbit/s with 12% from 3 s on | 68 | 98 |

With the fixes of K106 and K866, the fitting video of the scorecard's `thin_access` rose from 78 to 96% (24 cases), which meets its goal again.

**Test.** `LossyAccessLink.RandomLossOnACappedLinkDoesNotLimitVideo`. Its scenario has 90.6% without the fix, against the bound of 94.

**Cost.** A link whose queue has just drained makes no further rounds, so it can take an overflow for random loss. Switching the rule off changed nothing in 80 simulated falls of capacity. No other cost was measured.
