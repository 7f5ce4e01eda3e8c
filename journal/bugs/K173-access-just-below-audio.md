# K173: Links just below the audio rate delivered no audio

## Found by

A model-run simulation for K161.

## How it showed

When both callers' links fell to 80 kbit/s behind 250 ms of queue, audio was late for as long as that lasted. Links of
85 to 90 kbit/s, which hold the audio, did the same. All figures are simulated.

## Cause

Traced. The queue grew while the link sent a sixth of its former capacity, so it counted as that of other traffic. Its
overflow set the capacity to the floor for loss, 185 kbit/s, which copies then filled. The link learned up to 45% as
random loss, and forgot the queue with its base delay. Nothing could withdraw the verdict on other traffic.

Gaps behind 500 ms queues had also grown since ec7ab6e. A downlink counted as having held its audio twice while the
peer's uplink was losing most of that audio, and then waited for 280 ms of queue (K161). It now compares with the
highest audio rate; that alone gains 0.2 points.

## Fix

`SaturationDetector` fits the intervals between arrivals to the delivered sizes, and to the intervals between the send
times. Datagrams that have a queue to themselves leave it back to back, so the sizes fit better. The ratio of the squared
errors had a median of 0.1 on narrow links, and was under 0.4 in about 0.2% of the intervals beside TCP or other calls.
Below 0.4, the throughput becomes the capacity. Above 2, audio and its first copy get their rate back.

## Tests

`NarrowAccessLinkTest`. The first case rose from 24 to 90% of its audio. On 160 links of 50 to 100 kbit/s with queues of
50 to 1,000 ms:

| | Audio on time | Mean of the longest gaps |
|---|---|---|
| ec7ab6e | 66.5% | 8.2 s |
| Before the fix | 65.2% | 8.6 s |
| With it | 84.9% | 1.8 s |

The onset still costs about 2 s behind long queues; `fall_to_the_audio_rate` is the expected failure.

## Cost

None measured. 80 seeds of each of the six scorecard families with access links have 3 breaches before and after, and
0.93 against 0.94% of bad windows.

## What failed

A standing queue with overflow as the only evidence gave 81%, but slowed the audio of calls that share a link: their
worst flows lost 2 points. So did a ratio of 0.7 or more.

## Test of the fix

A model-run test on real processes found that the new limit outlived a fall of 2 s. Audio stayed at 55% for 7 s if the
path was then longer, and under 98% for 20 s beside a download, since no pulse ran behind any delay.

Such a limit now grows without pulses: by 20% a second while there is no queue, and by 60% in its first 2 s or while the
ratio exceeds 1.5. `AccessDipTest` covers both cases. On 30 simulated dips, the worst flows had 94.8% of the next 10 s
before the fix, 85% with pulses alone, and have 95.0% now. Clean links still lose up to 3% of those 10 s, which they did
not before. On 80 lasting falls, audio is 84.6 against 85.5%.

Growing by 30% behind any queue left those falls 75%, and lifting the limit after 3 s left them 79%.

Beside a download, 5 of 16 seeds still kept the limit, because each rise of TCP's queue lowered it again. So it also ends
when a fifth more arrives than during the fall, and ignores up to 35 ms of queue from 2.5 s after the last verdict. The
first cleared those 16 seeds. The second took falls of 6 s from 88 to 99.9% afterwards, and costs lasting falls 2 points.
On 80 new lasting falls, the final code has 81.3% of audio, against 65.7% before the fix and 66.8% on ec7ab6e.

## The second after a dip (open)

A link that sends below its limit cannot see that the capacity has returned, and each probe refills the queue while the fall lasts.
Simulated, for a fall to 60 kbit/s of 6 s:

| Attempt | Audio in the next second, % | Cost |
|---|---|---|
| ec7ab6e | 98 | 73% over the whole run, against 78 now |
| Unchanged | 85 | |
| Growth by 200% a second without a queue | 88 | 3 points at 75 kbit/s |
| The audio rate at once after 160 ms without a datagram's transmission time | 93 | Up to 5 points of lasting falls. No gain behind the kernel's shaper, whose bucket hides that time. |

Neither was kept. `audio_returns_slowly_after_an_access_dip.toml` is the expected failure.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The first version kept audio limited for 7 to 25 s after a short fall, which is repaired. After a fall of 6 s, the
  first second still has 86%, against 100% before.

## What remains of that second

A trace shows that dropping now ends with the first feedback after the return, about 130 ms later, and costs each link one or two packets. No sender can know sooner, and one that dropped nothing would keep the queue full during the dip.
The second has 97 to 99.5% on 30 seeds, and under 98% on 8. The expected failure now starts at seed 13, and seeds 1 to 3 keep their bounds.
