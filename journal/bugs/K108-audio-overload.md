# K108: An overload of audio hits calls that fit (partly fixed)

## Found by

An earlier model-run check of the promises, and CI.

## How it showed

`extra/oldest_calls_stay_whole` failed after unrelated changes of timing: its old calls had 93.6% of their audio from 2
s after the fall (simulated).

## Cause

The queue had filled, and so stopped growing, just before the backoff's test, whose sample had no loss yet. The verdict
was a longer path. The unpaced trunks then sent three times the capacity, and audio was shed only after 1.5 s. By then
traffic outside the trunks, probably the callers' recovery, took two thirds of the link. The capacity fell to 1.9 of 5.4
Mbit/s, which shed old calls for 1.7 s.

## Fix

A queue that has grown confirms a bottleneck also if less than 85% of both the audio and the earlier send rate arrives.

## Tests

That run now has 100%, and its policer window rose from 98.7 to 99.9%. Sixteen other runs had not shown the wrong
verdict. The onset remains: all calls lose about 15% for the first second. The link lacks 25%, and a window allows 100
ms of loss, so shedding would have to act within 400 ms of the first drop. The wait for TCP to yield takes about that
long by itself.

## Cost

None measured: 30 seeds each of `trunk_fall`, `mobile_failover` and `packet_queue` have the same audio.

## Shedding sooner (failed)

In a trace of `audio_overload_hits_old_calls`, shedding begins 0.75 s after the first report of loss. It waits both for
250 datagrams and for TCP to yield. On six seeds, the old calls have 28% of bad windows. With 60 datagrams they have
24%, and 10% if the wait for TCP is removed too, which would shed calls whenever a transfer starts.
Neither change was kept.

## Collapse behind a policer (open)

A model-run comparison of seeds found that 100 calls behind a policer for 55 get under 40% of their audio on 2 of 32
seeds, against over 60% on others (simulated). In a trace, a backoff's test lost 99% and counted as a lossy path, after
which the unpaced trunks sent over 30 Mbit/s into 5. Keeping the policer's capacity at that verdict gained under a point.
`policed_audio_overload_collapses` is the expected failure.

A later trace by source shows that the callers' own links then carry 15 to 30 Mbit/s, with 600 moves. A second test of severe loss (K206) and a refusal of bypasses
each left both seeds at 40% or less.

## The oldest calls go first

Traces of generated overloads (`bench/stress/audio_overload.py`) showed three causes beside [K895](K895-closed-session-reports.md). All figures are simulated.

1. While a lane held the excess, its backlog delayed the old calls like the young, and their retransmissions waited in it. Now the controller names the priority from which audio waits behind the other.
   Audio-only lanes also hold the excess during the first backoff behind a standing queue.
2. Overflow at an overestimated capacity looks like random loss, and the admitted audio kept that overflow going. Shed audio now leaves the loss's share unused, up to 12%.
3. The controller counts the headers of full datagrams, but lanes with two or three calls sent a datagram per packet. Where audio fills the link, they now batch for up to 22 ms.

| 19 generated scenarios of 20 to 62 calls with a fall or churn, on two new seeds each | Old calls: bad windows, % | Their missed audio, % | All audio on time, % |
|---|---|---|---|
| Before | 33.4 | 2.70 | 88.7 |
| K895 | 34.6 | 2.75 | 88.6 |
| And the first change | 34.0 | 2.80 | 88.6 |
| And the second | 31.3 | 2.10 | 88.3 |
| **And the third** | 27.1 | 1.74 | 88.6 |
| Not kept: the first, with an early verdict when the loss rises with the rate | 31.9 | 2.33 | 89.0 |
| Not kept: the first two, and a probe ends at a model-free test of its loss | 29.3 | 2.16 | 88.2 |

The first change shows behind a queue of 80 ms: with 50 calls on 2.7 Mbit/s, the old calls' bad windows fell from 11 to 0% on five seeds, and from 6.3 to 1.3% on five others.
K861 had cost 3 points on the whole benchmark, which was not run again.

Other failed attempts: copies of the old calls' retransmissions during the test; holding the excess behind a policer, which removes the evidence for shedding, so the overload returns every half second;
subtracting the measured overhead, which the onset inflates for 2 s; and shedding again without evidence for 1 s.

**What remains.** The original case passed two of four runs on real processes, and otherwise had 1 and 4 of 40 flows with a window of 97.2 to 97.6%. `audio_overload_hits_old_calls` fails on 3 of 12 seeds, and now starts at one of them.
Behind a policer or a queue of 20 ms, the test for random loss sends three times the audio for 0.3 s, and the old calls lose up to a window. With 30 ms of jitter, the model can still overestimate the capacity by a third.

**Test.** `CongestionRegression.OldestCallsPrecedeTheExcessAudioBehindAQueue`. **Cost.** Up to 12 ms more delay on a link that audio fills, and up to 12% fewer calls on one that is also lossy.
