# K1088: stalled lanes hold their audio in the onset of a collapse

A regression against 0.3.0, found by a model-run comparison of the scorecard. All figures are simulated.

**How it showed.** `herd` had 0.23% of bad windows against 0.05%. Of 20 cases, 853008 made nearly all of the difference, and did so on other seeds too.

**Cause.** For [K103](K103-deep-trunk-queue.md), waiting video no longer flushed a stalled lane. That was meant for batches of up to 60 ms behind a growing queue, and also held audio for the 15 ms of every stall.
Switching off each of eight suspects in turn found it. Why those batches cost a packet or two a flow was not traced.

**What failed.** [A first fix](../../experiments/stalled_batch_onset.patch) was landed, and undone. Each variant failed another test, by one seed or a mean of six.

| The lane does not await a short batch | Bad windows of that case, shortened, on 6 seeds, % | Fails |
|---|---|---|
| 219f7c06 | 1.8 | |
| Before | 13.9 | |
| In any stall | 2.1 | `OperationSearch`, on a long, lossy link |
| While acknowledgements are late | 3.3 | `DeepTrunkQueueTest`, with a gap of 2.1 s |
| And their lag is under 300 ms | Not run | The same, with 2.0 s |
| And it is under 200 ms | Under 8 on one seed | `LongerLossyPathIsTaken...`, with 80% of video1 |

**Fix.** A lane does not await its batch while its acknowledgements are late by under 150 ms. More seeds show that the earlier failures behind a deep queue were changes of timing: the code without a fix has gaps of 2 s there too.

| The lane awaits its batch | Bad windows of that case, 16 seeds, % | Mean and maximum of the longest gap of `DeepTrunkQueueTest`, 48 seeds, ms | Bad windows on a longer, lossy path, 48 seeds, % |
|---|---|---|---|
| 219f7c06 | 4.1 | Not run | 3.4 |
| In every stall | 15.1 | 1,019; 2,050 | 4.8 |
| If it is a long one | 3.5 | 1,015; 1,959 | Not run |
| While the queue grows | 3.5 | 997; 1,924 | 2.5 |

The form that awaits it only while the queue grows changed the timing of every stall, and failed three other tests on their seeds. So the narrowest form was kept. It has 2.2% on five seeds of that case, and gaps of up to 1.2 s on the nine of `DeepTrunkQueueTest`.

One seed in ten has 16 to 24% in all forms, 0.3.0 included.

**Cost.** None measured.

**Test.** `CollapsedLink.StalledLanesDoNotHoldTheirAudioForAShortBatch` takes the median of five seeds.

**Two suspected regressions were noise.** `mobile_failover` had 0.61 against 0.16% from one case, which [K1085](K1085-growing-queue-passes-for-longer-paths.md) explains and 0.3.0 has too.
`cable_cut` has 88.7% of video0 against 88.8% on five seeds.
