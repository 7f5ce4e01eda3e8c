# K866: bursts of loss on a caller's link limited its video

All figures are simulated.

**Found by** a model-run comparison with cb43185: 80% of video0 at 15% of loss in bursts of 40 ms, against 93%.

**Cause.** A log of each link's decisions showed two.

1. A run of samples that raised the loss signal was never learned as random loss, and with bursts nearly all loss is in such runs. The estimate stayed at 0.2%, so signals recurred.
   A pacing round of 300 ms meets no burst in a third of the cases, which confirmed a policer.
2. Two equal intervals between random outages set a limit on packets, and any later outage held it for 20 s.

**Fix.** A signal whose loss lies in outages of 50 ms or more without a period is learned as random loss, and starts no test: a bottleneck keeps delivering while it drops.
On a link whose outages have come closer than any window of a firewall, a limit on packets needs a third equal interval, and one outage does not confirm it.

| Video0 on time; decodable, % | Before | After |
|---|---|---|
| 15% in bursts of 40 ms | 82; 40 | 98; 82 |
| 5% of such bursts and a policer of 0.9 Mbit/s | 85; 58 | 92; 66 |

**Test.** `LossyAccessLink.BurstsOfLossDoNotLimitVideo`, which replaces the expected failure.

**What failed.** Refusing a period while any closer pair of outages was remembered: under a true limit one irregular outage then hid it for 20 s, and a flow fell to 93%.
Counting outages from 70 ms left one seed of eight at 90%. From 40 ms, a policer with windows of 50 ms cost up to 8% of video0.

**Open.** A layer that barely fits a queue of 20 ms has 41% (`LossBursts.DoNotStopALayer*`), and four regular outages stop video for about 4 s.
