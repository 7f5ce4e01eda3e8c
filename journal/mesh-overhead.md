# The mesh's own traffic on a narrow link

All figures are simulated.

**Problem.** Between two regions of 8 relays, a lossy link of 1.2 Mbit/s left 53 to 86% of the audio, although three calls need a
fifth of it. Slower retries ([region-pair-sharing.md](region-pair-sharing.md#the-meshs-own-traffic-on-a-narrow-link)) had not cured it.
A count of every datagram on that link, by content, showed where the bytes went, per second and direction:

| Content | Calm | Under loss |
|---|---|---|
| Link-state messages | 12 to 63 | 100 to 270 |
| Heartbeats | 64 | 64 |
| Path probes and their replies | 66 | 220 to 340 |
| Acknowledgements with a datagram of their own | 71 to 175 | 400 to 700 |
| Copies and retransmissions of those messages | 0 | 120 to 380 |

Each has 60 bytes of headers, so together they took 700 to 900 kbit/s. The wrong guess had been that the trunks' liveness probes
were the largest part. They were under a tenth.

## Options

Audio on time, means of 8 seeds. The first two scenarios are in `tests/independent/reproductions/`. The third is fault seed 109202:
six trunks, 0.8 Mbit/s, a queue of 300 ms and 10% loss.

| Change | `thin_link_many_relays` | `thin_link_audio_only` | Seed 109202 |
|---|---|---|---|
| None | 85.9% | 91.9% | 66.5% |
| **T:** an update crosses a region pair once, and the far relay passes it on | 99.15% | 98.3% | 76.5% |
| T and **A:** no speculative copies of control messages behind a bottleneck | 99.18% | 98.7% | 88.9% |
| T and **B:** control messages wait up to 25 ms for audio there | 97.1% | 98.8% | 80.1% |
| T and **C:** so do acknowledgements | 99.28% | 98.8% | 86.6% |
| T and **D:** no repeated acknowledgements there | 99.44% | 98.7% | 68.5% |
| T and **E:** no repeated acknowledgements on a trunk that receives no media | 99.64% | 98.7% | 76.0% |
| T, A, B, D and E | 99.71% | 98.8% | 93.2% |
| T and A to E | 99.71% | 98.7% | 95.7% |
| Those and **P:** about 36 trunks per region pair besides the planes (chosen) | 99.86% | 99.5% | unchanged |

A to E left `capacity_fall`, `far_lossy_bottleneck`, `shared_bottleneck`, `shared_policer` and `short_lossy_queue` within their noise on 6 seeds.
The longest gap of `crash_behind_bottleneck` rose from 291 to 387 ms.

P was needed for larger regions. With 16 relays on each side, 256 trunks offered 21 Mbit/s to the link and 21% of the audio arrived; with P,
99.8% did. Planes alone were rejected for small meshes: a call across planes would take three relays, and an alternate path over an
unplanned pair is found only on demand. Regions of up to 6 relays therefore remain a full mesh.

Not built: slower heartbeats behind a bottleneck. They take 50 to 80 kbit/s after P, and the clock's claims expire after 6 s.
