# Audio's redundancy inside later datagrams

All figures are simulated. Other layers changed meanwhile, so only figures in one row or sentence compare. *Mobile* is the four groups
of `world_mobile` with 46 calls on two regions, without faults, on 2 seeds.

**Problem.** Repair was planned for the 400 ms deadline. A jitter buffer waits for the latest few packets in a thousand, so at 2% of
access loss one retransmission round became the playout delay of the whole call: 141 ms above the path in Mobile.

## Options

| Option | Result |
|---|---|
| A higher cost per retransmission round, or fixed copies in the next datagram (`experiments/real_links.patch`) | 100 ms in `world_mobile`, by the prototype's report. A copy cannot be a fraction, and one copy leaves the square of the loss. |
| Sliding-window parity in the next datagrams, with a cost quadratic in the recovery time | It chose three parity symbols per source at 15% loss, where the buffer waits anyway. Three calls under bursts: 6.1 to 7.9 bytes per payload byte. |
| The same, with the cost of the time for which a buffer probably waits | Mobile 141 to 110 ms; weak signal 194 to 121; voice abroad 142 to 82. Cellular only 140 to 131: parity recovers nothing of a burst until it can recover all of it. |
| **Parity or copies, by that one cost** | Mobile 91 ms and cellular 103 at 10 ms per cheap copy; 82 and 83 at 5 ms. Access bytes 1.19 before, then 1.36 and 1.40. 6 ms was chosen. |

The parity's recovery time comes from a random walk of the decoder's deficit (`audio_redundancy.cc`).

`world_mobile` itself, on seed 1, has 108 ms where 0.2.1 had 145, and misses the target of 85. Its groups have 69, 114, 135 and 98 ms.
Concealed audio is 0.38% and access bytes 1.40, both just above their targets. By reading, three things remain: the first two loss
episodes of a call are unprotected and set the buffer for 30 s, larger datagrams take longer on a link of 210 kbit/s, and faults add peaks.

With the new path table and access controller, seed 2 has 114 ms, 3.5% of frozen video0 and 0.32% bad windows. That run was not traced.

## Where parity inside the datagram failed

It first replaced the block parity of audio everywhere, which was wrong. Parity that is too weak recovers nothing, and a full queue or a
small policer drops large datagrams first.

| Case | Before | Inline parity | Fix |
|---|---|---|---|
| An access link just below the audio rate, audio on time | 87% | 72% | None when most loss is overflow: 88% |
| Access loss that rises from 12 to 45% | 99.2% | 95.9% | Copies beyond 20% and during a jump, and the table keeps its cost per round: 99.1% |
| `trunk_beside_tcp`, worst flow | 99.0% | 97.4% | Block parity restored behind a trunk's bottleneck: 99.2%, with a fix of the estimator |
| `thin_link_audio_only`, worst flow | 99.2% | 86 to 93% | The same: 98.0%, and 99.2% with longer periods in the loss model |
| Sources with very different slack in one window | 100% | 99.97% | A packet that needs much more than the mean ratio gets copies: 100% |

Before restoring the blocks, these did not cure the third and fourth rows: datagrams of 450 or 700 bytes, ratios capped at 0.5 to 1.5, no cap,
an assumed loss of 25%, and no batching (`experiments/paced_inline_parity.patch`). Commit 37af6a1e is the design without blocks.

## Bytes

With 100 calls of `wire_cost_audio`, the bytes per payload byte fell from 6.8 to 5.6 at 1% loss, and from 7.6 to 6.8 at 15%. The clean 5.0 is the
protection route, which was not changed. Three calls under bursts still send 6.1 (target 4.3). A miss cost of 3,000 in place of 20,000 gave
5.0 to 5.3, but missed up to 0.07% of the audio and added about 20 ms of playout delay, so it was not kept.

`thin_lossy_access` did not improve. Its link has room for a ratio of about 0.65, but the access controller granted 0 to 0.5, and the uplink's slack is four packets.

## A bug on the way (K380)

A final repeat whose time had already passed left `Link::get_next_timeout` in the past after a poll. Two `LinkRepair` tests showed it once suspicion became more frequent.

## What sets the jitter buffer

Each group of `world_mobile` alone, with 8 calls on 1 to 4 seeds. Figures are playout excess in ms, and differences under 10 are within the noise.
The variants are in `experiments/repair_variants.patch`.

| Change, alone | Result | Kept |
|---|---|---|
| No redundancy for peer reports | Weak signal 154 to 135; 3% fewer access bytes | Yes, except copies for their deadline |
| Repair for at least the mean loss of 20 s | Broadband 53 to 36 | Only with spare rate |
| That, and parity for unverified loss under 5% | Voice abroad 95 to 88, but 48 thin access links had 0.14% bad windows against none | No |
| Assume loss in a call's first seconds | No gain, which refutes the guess above | No |
| Audio counts as cheap up to a quarter of the bytes | Cellular with a fall of capacity, 119 to 102 | Up to a fifth |
| A copy of video0 without a round left, under 2% loss | Frozen 5.3% to 3.9% there | On access links |
| A copy of each retransmission of video0 | No gain | No |
| No probes beyond 2.2 times the rate of an audio-only call | Weak signal 154 to 140; voice abroad 95 to 82 | Left to the access controller |

Cellular video freezes for 0.45% without the fall of capacity and 4.6% with it, so the queue causes that, and not repair.
`world_mobile` on seed 1 went from 117 to 112 ms, from 2.7% to 2.8% frozen and from 0.10% to 0.06% bad windows. That run still had the third row, and other changes too.

## A busy relay

At 1% loss, redundancy takes an audio call's access bytes from 1.7 to 2.8 per payload byte. A worker above 60% load now stops it, and tells its callers.
With a CPU limit at 110% of the demand, access bytes fell from 2.81 to 1.75 and trunk bytes from 2.50 to 1.46. All audio stayed on time, and playout excess rose from 68 to 90 ms.
A simulated limit at 80% did not trigger it, because the load counts against a whole core. It has not been measured on real processes.
