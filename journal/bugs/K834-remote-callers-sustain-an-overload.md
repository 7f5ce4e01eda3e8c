# K834: callers on remote relays keep their shared link overloaded (open)

Found by a model-run test of the core under faults.

## How it showed

A region without relays had 15 calls on two links that their audio filled to 80%. After one overflow, the links were offered 1.4 to 2.2 times their capacity for good, and all flows had 28 to 80% of their audio.

## Cause

Each access link answers the loss with copies and parity of its audio, on its own budget. No controller sees the sum. Simulated, with 20 callers on one link and a dip of one second, on four seeds:

| Variant | Audio on time over 30 s |
|---|---|
| As it is | 88 to 92% |
| No link to a second region, so no remote standby | 85 to 89% |
| One relay, so no trial or duplicate at all | 88 to 90% |
| `copies = false` and `parity = "off"` | 98.5 to 98.7% |

So the choice of paths, which was the first suspect, does not sustain it.

## Fix

A log of the limiters showed two causes. A link without video tolerated about 24% of loss without a test, since repair covers that. And a link that had found a limit raised it while the queue still stood.
**A fix was landed, and undone.** It always tested loss behind a queue with other traffic, and held the limit of a link without video until 2 s after that queue.

| Simulated, 6 to 12 seeds | Audio from 5 s after the dip, % |
|---|---|
| cb43185 | 58 |
| Before | 78 |
| More test rounds while the queue stands | 78 |
| No redundancy for 0.5 s after loss behind a queue; for 2 s, and no pulses | 66; 92 |
| Only the held limit | 81 |
| Only the test | 88 |
| Both | 98.7; the worst seed has 97.4 |

A model-run test on real processes then found that voice calls beside three downloads, with 15% of random loss, had 91% of their audio against 99.3%: the test confirms a limit by chance.
These narrower forms were simulated, on six seeds and over the whole run:

| Variant | This scenario, % | Downloads and 15% of loss, after 3%; after none |
|---|---|---|
| No fix | 83.7 | 99.5; 99.3 |
| Both | 97.0 | 94.1 |
| Only behind a queue that has stood for 1 s, and without known random loss | 95.1 | 98.7; 89.4 |
| That, with 8% of loss tolerated | 91.9 | 99.4; 98.3 |

None keeps the promise here, and each breaks it for a single call that keeps it now. Not tried: a test whose verdict withstands the varying loss of TCP's queue.

## Test

`SharedRemoteLink.OverloadEndsWithItsTrigger`, an expected failure. `LossyAccessLink.RiseOfKnownRandomLossBesideDownloadsIsRepaired` fails with the fix that was undone.
