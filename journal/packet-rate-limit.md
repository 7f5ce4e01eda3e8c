# A host's limit on packets per second (K272)

[K272](bugs/K272-packet-limit-found-late.md) has the present rules.

## The problem

The known case limits one of two sibling relays. It passed before this change (real, one run; simulated, 3 of 4 seeds), because callers leave that relay.
But a fleet has one instance type. With 5,000 packets a second on all four relays and 16 calls, 68% of the audio was on time beside 31% of video2 (simulated, seed 1).
Each link saw random loss that its own rate did not change, and added repair, so trunks lost 60 to 80%.

## Options

| Option | Verdict |
|---|---|
| A configured limit | Clouds do not publish theirs, and the default would stay wrong. Not built. |
| A second supply in `CpuBudget` | The limit is the host's, not a worker's, and only loss shows it. Not built. |
| Loss on a trunk within the region as the sign | A relay may have no sibling, and the sibling may be the limited one. Not built. |
| Loss on nearly all callers' links and trunks at once | Chosen. A brownout spares the callers, and a bad mobile network the trunks. |

The rate is that of received datagrams, which are known to have passed. It was 2,400 to 2,700 of the 5,000.

| Step, simulated, seed 1 | Worst flow from 10 s, windows of 20 ms | Windows of 1 s |
|---|---|---|
| None (whole run) | 16% | 72% |
| A link is lossy from 8% | 100% | 73%, never detected |

Long windows cause outages, so a link that was suspect and lost a datagram now counts too. Suspicion alone would take a stalled network for a limit.
Two lossy seconds can also be a fault that ends by itself, so video returns within 6 s, and only a recurrence holds it down for a minute.
With both, 8 video calls on two relays at 6,000 packets a second in windows of 1 s have 98.3 to 99.1% of their audio from 20 to 30 s (3 seeds).

## Limits

- **K272 stays open.** With this change its real case passed two of four runs, with worst flows of 96.9, 99.1, 99.0 and 95.1%. The host still dropped 10 to 18% of its packets.
  The likely reason, not verified, is that callers leave within a second, so that fewer than four remain, and later return one by one. A limit on all hosts has not run on real processes.
- It needs four callers, and sheds no audio. Duplicates of audio took 70% of the limit in the first case, which left no video.
- Its steps are an eighth of a layer per second, and use no cost per level.

## K590: random loss was taken for a limit

Only loss at under 60% of the earlier rate refuted a limit. A relay with little or no video never gets there, so lasting random loss on all its links stopped
its video and made it refuse calls until the loss ended. Now loss that stopping the video lowers by less than a third refutes it too, until that loss ends or grows by half.

| Simulated, 6 calls with 300 kbit/s of video, seed 1 | cb43185 | Before | After |
|---|---|---|---|
| video0 on time at 10% loss on all links, % | 99.8 | 16.5, and 0 once settled | 91.4; 94.7 without this budget |
| The same at 30% | 98.6 | Shed | 95.3 |
| New calls refused, of 4, beside voice calls at 12% | 0 | 4 | 0 |

Of seven scenarios with a true limit, five were unchanged on two seeds, and one lost 0.5 points of audio on one. The one with two relays a region kept 99.2 and 99.9% of its settled audio, against 100%,
and 6 to 8% of video0, against 17 to 35%.

Wrong guess: that a threshold above the 15% for which repair is designed would separate the two. Under a true limit the callers' links lose only 5 to 20%, and without
the threshold of 8% settled audio fell to 53 to 93% in four scenarios. Two bursts of random loss within a minute still confirm a limit, which cost 40% of video1 for the next half minute.

## The limit was often not detected

`CpuShortage.PacketLimitOfAllHostsCostsVideoAndNoAudio` failed when [K591](bugs/K591-differential-search.md) raised the access links' threshold for excess loss.
A log of each relay's samples showed that it had passed by its seed: on seed 1 this budget never engaged, with or without that change. Each link reduced its own rate, which kept the loss near 10%,
so only 4 to 6 of 8 callers were lossy, and 85% had to be. A higher threshold let the links' repair drive the loss to 60% first. Without the change, seed 3 failed in the same way.
Now 60% of the callers suffice. A confirmed limit also restores half a layer per second, not an eighth, while the rate is under 60% of the limit.

| Simulated, seeds 1 to 14: bad audio windows; video0 on time, % | Before | 60% of callers | And larger steps | And K591's threshold |
|---|---|---|---|---|
| The test's scenario | 0.9; 81 | 0; 84 | 0; 90 | 1.3; 95 |
| With windows of 1 s | 50; 94 | 2.5; 99.7 | 2.5; 99.7 | 2.5; 99.7 |
| 16 calls on four relays at 5,000 packets a second | 14; 40 | 4.1; 31 | 4.4; 33 | 8.5; 41 |

All columns but the first include [the new rules of the access links](access-loss-tests.md), which alone gave 5.6; 75 in the first row. The last column also kept 90% of the earlier `max_rate_`, which
changed nothing by itself and is not in the product. Counting two lossy seconds within 10 s, in place of two consecutive ones, gave 4.0; 73.
