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
