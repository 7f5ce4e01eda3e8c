# K860: a deep fall of an access link leaves gaps over 1 s

All figures are simulated: six video calls whose links fall to 0.18 Mbit/s behind 500 ms of queue.

**Found by** a model-run sweep of the regression tests over new seeds: 7 of 20 had a gap over 1 s, against 1 on cb43185.

**Cause.** A log of each link's decisions showed it. Audio pauses while feedback is late, and the first feedback ends the pause. That feedback shows only the start of the queue,
under the 300 ms from which the link stops sending what would be late. So the pause's 2 kB of audio left at once, arrived late, and put 90 ms of queue before newer audio, on both callers' links.

**Fix.** The minimum slack also applies while the link has its own queue and feedback is as late as in the pause.

| Variant | Mean of the longest gap, ms | Seeds over 1 s |
|---|---|---|
| cb43185 | 927 | 1 of 16 |
| Before | 982 | 6 of 24 |
| Only with a predicted queue over 70 ms | 882 | 1 of 150 |
| That, with a margin of 120 ms | 891 | 0 of 24 |
| That, with the pause from 180 ms, not 240 | 853 | 2 of 150 |
| **The fix** | 879 | 0 of 150; the longest is 990 ms |

The prediction can be under 70 ms at the first feedback, which is why the third row still released the backlog.

**Test.** `AccessLinkTest.AudioResumesWithinASecondOfAFallBehindALongQueue`, now on 12 seeds. Seeds 11 and 12 fail without the fix.

**Cost.** `packet_queue` missed 59 ms at the onset against 54 (20 cases), which may be noise. The margin to 1 s is still small, so `window_headroom.patch` stays out.
