# K866 to K869: regressions against 0.2.1 that were measured, and stay open

All figures are simulated. A model-run comparison with cb43185 found each. No fix was tried.

| Bug | Now | cb43185 | What is known | Expected failure |
|---|---|---|---|---|
| K866: bursts of access loss limit video | 80% of video0 at 15% of loss, and 98.5% at 5% | 93 and 99.2% | [Since fixed](K866-bursts-limit-access-video.md). |  |
| K867: two bursts on all links of a relay limit its video | 83% of video1 from 8 s after them, on 1 of 4 seeds | 100% | [The second confirms a limit on packets](../packet-rate-limit.md). | `LossBursts.DoNotLimitTheVideoOfARelayAfterTheyEnd` |
| K868: `trunk_beside_tcp` has over 1% of bad windows | 3 of 12 seeds, up to 7.3% | 2 of 12, up to 2.1% | On the worst seed, flows miss about 5 packets in the first second of TCP, and 4 more at 2.7 s. Every flow keeps 98% of the run. [Since fixed](K868-copies-before-an-overflow.md). |  |
| K869: `unconfirmed_copies_end_early_behind_a_shedding_trunk` exceeds 2.92 bytes | 2.92 on average; 7 of 16 seeds | 2.82 | [Since fixed](K869-hellos-across-a-cut.md). |  |

Without the cut, both releases send 1.82 bytes, so the excess of K869 is recovery. The rule that the scenario tests still works: without it the mean is 3.03.
After the cut each caller sends up to 30 datagrams of about 170 bytes a second towards the other region. They are probably dials, which was not confirmed.
The mean rose from 2.90 between 219f7c06 and 2c4b3b59.
