# K103: A deep queue drains too slowly (partly fixed)

## Found by

A model-run trace of the scorecard.

## How it showed

When a link falls to twice its audio behind 520 ms of queue, the longest gap on seeds 1 to 12 was 970 to 4,256 ms, and
2,023 ms on average (`traces/trunk_falls_behind_a_deep_queue.toml`, simulated).

## Cause

Callers sent 200 to 570 kbit/s of recovery traffic to relays across the full link, which has 340 kbit/s to spare. They
are told to hold it only on a route of two relays, and the failover had moved them to a detour through a relay of their
own region, which crosses the same queue.

## Fix

A route counts as direct if it crosses at most one link between regions.

## Tests

The gaps are now 970 to 2,924 ms, and 1,443 ms on average. `DeepTrunkQueueTest` bounds the median of nine seeds, which
fell from 2,367 to 1,126 ms. The original case still fails, with 1,126 ms. Deep queues on access links were not tried.

## Cost

On 30 seeds of `trunk_fall`, bad windows fell from 2.25 to 2.02%, together with the change of K161.

## What failed

The rest was rejected by arithmetic, and not built. Audio with its headers takes 600 of 940 kbit/s, so the 210 ms of
queue that make it late drain in 580 ms. With 140 ms to react and 310 ms of added latency, the gap is about 1,030 ms.
Only dropping audio would shorten that, but the first feedback that shows the depth of the queue arrives after about 1
s.

## What is forced

In a trace of `deep_trunk_queue` (gap 1,011 ms), video stops 220 ms after the fall, 60 ms more than a round trip. The
trunk then sends 650 of 1,400 kbit/s. The path tolerates about 260 of the 500 ms of queue, and the rest drains in
240 / (1 - 650 / 1,400) = 450 ms. With the 260 ms by which audio is then delayed, that makes 930 ms. Audio sent more
than 740 ms after the fall cannot end the gap within 1 s, and the first sample of the forward queue arrives after 820
ms. Dropping audio sooner would be a guess that interrupts the healthy direction of every one-way fall. On 40 other
simulated trunks and 30 pairs of access links, 13 and 2 had a gap over 1 s, as on ec7ab6e.

The long gaps with three relays a region are not forced. On seed 4 (3.2 s), the reporting trunks sent only 200 to 600 of
940 kbit/s while the queue stood. The source of the other bytes was not identified.

## Searches that outlast the notice

A trace of the link by source identified those bytes. Some callers search before their relay knows of the queue. A search keeps its links to the other region active for 2 s,
and they sent 100 to 400 kbit/s. It now ends when the primary reports an overload.

On 96 seeds, the mean of the longest gaps fell from 1,227 to 1,193 ms, and seed 4 from 2,767 to 1,487 (`DeepTrunkQueueTest`). 85 seeds still exceed 1 s.
400 random scenarios with CPU faults had two breaches, which the earlier code has too. Batches of 30 ms and fewer control datagrams behind the queue gained 80 ms there,
and nothing in `deep_trunk_queue`, and were not kept.

## Batches that did not happen, and replays

A trace of each datagram showed that stalled lanes sent one per audio packet. While video waited, the link flushed every millisecond, which took the audio along. That is why longer batches had gained nothing.
Now waiting video causes no flush, and behind a growing queue a thin lane fills its datagram for up to 60 ms, or a quarter of a packet's slack. Suspect lanes also replayed their audio into the same queue, which [K865](K865-short-cut-of-a-narrow-link.md) ended.

| The original case, 8 to 12 seeds, each row with those above | Mean of the longest gap, ms |
|---|---|
| Before | 1,499 |
| Batches of 60 ms alone, not kept in the rows below | 1,440 to 1,480 |
| No flush for waiting video | 1,402 |
| Batches of up to 60 ms | 1,103 |
| No replay behind a known queue | 1,058 |
| Nor while the region pair is only overdue | 914 |
| Not kept: suspicion after 800 ms, not 450; batches of 100 ms | No gain; 100 ms longer |

On seeds 101 to 112, the mean fell from 1,399 to 893 ms, and the seeds over 1 s from 10 to 2. `deep_trunk_queue` has one busy lane, and gained 65 ms. `DeepTrunkQueueTest` has stricter bounds, which the figures before the fix miss.
The cost is up to 45 ms more delay in the healthy direction of a one-way fall, while the queue grows.

Those batches also began on a path that gains 80 ms of delay, jitter and loss, where bad windows rose from 5 to 9% (12 seeds). They now need a lag of 300 ms, which gives 2.5% there, and costs the original case 20 ms.

**No protocol can keep 98% here.** The queue of `known_breaches.py deep_trunk_queue` fills in 33 ms, a fifth of a round trip. It must fall by 240 ms before audio is in time again, even if nothing more is sent. That is 12 packets, and a window may miss 5.
On real processes, that case had a gap of 1.3 s in one run.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only.
- Four falls of capacity behind a 500 ms trunk queue, one with a relay crash, were each played once. The longest gap was
  0.42 s, against 0.52 s on ec7ab6e. The case with the crash had 98.3% of its audio, against 100%.
- Partitions, crashes and cuts around stalls or shedding gave gaps of at most 0.72 s, as before.
