# A host's limit on packets per second (K272)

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
