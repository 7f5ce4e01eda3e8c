# K610: copies for standbys cost a herd audio after a cut (open)

Found by model-run measurements of the loss of the largest region. All figures are simulated.

**How it shows.** When a busy link is cut, 0.15 to 0.7% of the windows are bad.

**Cause.** For the first 100 ms, a cut and a dead region look the same. The copies that a dead region needs leave before the egress can cancel them, and compete for the detours.

**What failed.** [Later copies](../region-loss-at-width.md#the-price) spare the herd, and cost a region's loss up to 4% of its windows. Not tried: evidence that separates the two sooner.

**Test.** `herd_with_further_faults` starts with such a cut. `region_loss_beside_a_late_standby` guards the other side of the trade.
