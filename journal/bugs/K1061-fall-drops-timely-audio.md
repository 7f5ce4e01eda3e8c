# K1061: after a fall behind a queue of 200 to 400 ms, timely audio was dropped

All figures are simulated. **Found by** a model-run scorecard: `access_fall` had more bad windows than on 0.3.0. On 60 cases they were 3.8% against 3.1%.

**Cause.** Switching off this round's changes one at a time showed the fix of [K860](K860-deep-access-fall-gap.md). It trusts the predicted queue from 240 ms of late feedback on.
A queue of 300 ms has by then dropped most of what is in flight, so the prediction is far too long.

**Fix.** That rule needs feedback that is later than the deadline.

| Fall behind a queue of, 16 cases: audio in 4.5 s, % | 0.3.0 | Before | After |
|---|---|---|---|
| 220 ms | 98.8 | 98.0 | 98.5 |
| 300 ms | 95.5 | 93.9 | 95.3 |
| 400 ms | 92.0 | 91.1 | 91.5 |
| 550 ms | 88.3 | 88.4 | 88.4 |
| `access_fall`, 60 cases: bad windows, % | 3.1 | 3.8 | 3.4 |

The rest is there without K860's rule too, and was not traced. In the first row it is one case.

**Test.** `AccessLinkTest.FallBehindAQueueBelowTheDeadlineDropsNoTimelyAudio`. Its scenario has 96.4% without the fix, and 99.4% with it and on 0.3.0.

**Cost.** In a case like K860's, the mean of the longest gaps rose from 893 to 919 ms (40 seeds). Without that rule it is 1,007 ms.

**What failed.** Bounding the prediction by the reverse queue changed nothing, and a smaller margin regained under half of the second row.
