# K1088: stalled lanes hold their audio in the onset of a collapse (open)

A regression against 0.3.0, found by a model-run comparison of the scorecard. All figures are simulated.

**How it showed.** `herd` had 0.23% of bad windows against 0.05%. Of 20 cases, 853008 made nearly all of the difference, and did so on other seeds too.

**Cause.** For [K103](K103-deep-trunk-queue.md), waiting video no longer flushed a stalled lane. That was meant for batches of up to 60 ms behind a growing queue, and also held audio for the 15 ms of every stall.
Switching off each of eight suspects in turn found it. Why those batches cost a packet or two a flow was not traced.

**What failed.** [A fix](../../experiments/stalled_batch_onset.patch) was landed, and undone. Each variant failed another test, by one seed or a mean of six. Whether those are real costs or changes of timing was not established.

| The lane does not await a short batch | Bad windows of that case, shortened, on 6 seeds, % | Fails |
|---|---|---|
| 219f7c06 | 1.8 | |
| As it is | 13.9 | |
| In any stall | 2.1 | `OperationSearch`, on a long, lossy link |
| While acknowledgements are late | 3.3 | `DeepTrunkQueueTest`, with a gap of 2.1 s |
| And their lag is under 300 ms | Not run | The same, with 2.0 s |
| And it is under 200 ms | Under 8 on one seed | `LongerLossyPathIsTaken...`, with 80% of video1 |

**Test.** `CollapsedLink.StalledLanesAreExpected...`, an expected failure.

**Two suspected regressions were noise.** `mobile_failover` had 0.61 against 0.16% from one case, which [K1085](K1085-growing-queue-passes-for-longer-paths.md) explains and 0.3.0 has too.
`cable_cut` has 88.7% of video0 against 88.8% on five seeds.
