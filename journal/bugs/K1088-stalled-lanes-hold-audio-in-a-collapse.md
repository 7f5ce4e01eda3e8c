# K1088: stalled lanes held their audio in the onset of a collapse

A regression against 0.3.0, found by a model-run comparison of the scorecard. All figures are simulated.

**How it showed.** `herd` had 0.23% of bad windows against 0.05%. Of 20 cases, 853008 made nearly all of the difference, and did so on other seeds too.

**Cause.** For [K103](K103-deep-trunk-queue.md), waiting video no longer flushed a stalled lane. That was meant for batches of up to 60 ms behind a growing queue, and also held audio for the 15 ms of every stall.
Switching off each of eight suspects in turn found it. Why those batches cost a packet or two a flow was not traced.

**Fix.** A lane whose acknowledgements are late, without a growing queue, does not await its batch.

| That case, shortened, on 6 seeds | Bad windows, % |
|---|---|
| 219f7c06 | 1.8 |
| Before | 13.9 |
| **The fix** | 3.3 |
| Not kept: nor while they are only overdue | 2.1 |

**Test.** `CollapsedLink.StalledLanesDoNotHoldTheirAudio...` fails without the fix.

**Cost.** The wider variant raised the longest gap of K103's original case from 907 to 931 ms, as the mean of 16 seeds, and failed one seed of `OperationSearch` on a long, lossy link. The fix's own cost there was not measured.

**Two suspected regressions were noise.** `mobile_failover` had 0.61 against 0.16% from one case, which [K1085](K1085-growing-queue-passes-for-longer-paths.md) explains and 0.3.0 has too.
`cable_cut` has 88.7% of video0 against 88.8% on five seeds.
