# The first half second of a bottleneck

The mechanism described here was later replaced; see [region-pair-controller.md](region-pair-controller.md).

All figures are simulated. They are bad audio windows unless stated. Other layers changed meanwhile, so only figures in one row
compare.

**Problem.** A 5 s window may miss five audio packets, which is 100 ms. The controller of
[congestion-control.md](congestion-control.md) was right in the steady state, but traces of the emulated queue beside the
controller's state showed it taking 250 to 450 ms to react, and then undoing its own reaction. The shrinking cells of
`mobile_access.toml` had 10.8% bad windows in their first 10 s, which the scenario's totals hid.

The sets are generated, with 60 scenarios each: one cap of 8 s on *access* links, an *access policer*, or on a trunk a *queue*, a
queue with *loss*, or a *policer*. *Hard* is the 73 stress seeds that miss most. *Cells* is 30 calls whose access links fall to
0.7 Mbit/s and 400 ms.

## Changes, each with its own effect

| Change | Set | Before | After |
|---|---|---|---|
| `CollapseDetector`, and loss is also compared with the previous round | policed_mobile_access | 6.3% | 2.2% |
| | access policer | 4.9% | 3.8% |
| Probes speed up only on validated rate, are slower on long paths, and end at three lossy reports on access links | access policer | 3.8% | 3.2% |
| | loss | 0.46% | 0.16% |
| `BusyPeriod` measures a growing queue | cells | 10.8% | 4.6% |
| Jitter in a draining queue is not the end of a stall | cells | 4.6% | 2.8% |
| An inconclusive backoff, and an access link that lagged behind a queue, resume from a lower rate | cells | 2.8% | 2.1% |
| | hard | 5.9% | 4.9% |
| The audio ceiling follows the last 100 ms | hard | 5.1% | 4.3% |
| A saturation is revised, which ends a backoff that lasted 10 s | stress seed 296 | 44% | 17% |
| `BusyPeriod` measures an overflowing queue | far_lossy_bottleneck | 6.4% | 3.0% |
| Random loss is measured at a short queue during the backoff | far_lossy_bottleneck | 3.0% | 2.6% |
| Standby access links retry like idle trunks | policers of 0.2 and 0.3 Mbit/s, missed audio | 1.58% | 0.94% |
| Retries are jittered | the same | 1.14% | 0.94% |
| Acknowledgements and tail probes wait for audio behind a policer | the same | 1.02% | 0.94% |
| A probe's threshold counts the transmission time once | access, other seeds | 3.2% | 2.2% |
| Trunks trade layers through the summary | seeds of a small capacity_fall that miss video0's target | 5 of 16 | 1 of 16 |

The two largest other causes lay in the link layer. A false fall of the MTU hid lost datagrams from the feedback
(policed_mobile_access 2.8% against 0.9% without it), and audio had too few copies behind a bottleneck. With audio parity,
far_lossy_bottleneck has no bad window on seeds 1 to 12.

Sixty further scenarios of each kind, first and last version. Only the change to a probe's threshold was made after seeing them.

| | Access | Access policer | Queue | Loss | Policer | No cap |
|---|---|---|---|---|---|---|
| Before | 3.6% | 3.3% | 0.56% | 0.64% | 0.89% | 0.05% |
| After | 2.2% | 2.4% | 0.42% | 0.20% | 1.11% | 0% |

The policer figure is one scenario: two calls on several trunks, 100 ms and 0.64 Mbit/s. Video 3 to 5 s after the cap ends is within
one point of what it was.

## Wrong guesses and dropped options

- **That two lost frames prove a policer.** On a link with 15% outages, half of the runs shed video once, before the detector had
  counted any outage (98.6% of frames). A longer memory of outages changed nothing. The feedback of the next round trip still
  describes the old rate and refutes the signal: 100%.
- **That a jump of the load confirms a lossy queue.** Routing moves flows when a path turns lossy, so a path that gained 25% loss and
  40 ms of jitter got a false capacity and lost its copies: 20% against 2 to 4%. `BusyPeriod` did the same on links without video.
- **That every backoff should end in a ramp.** After a longer path it cost half a second of video (94% and 91% of video2).
- **That donors should stop probing whenever another trunk lacks a layer.** Recovery fell from 93% to 87% of frames. The lack now
  counts only after a failed probe.
- A lower start and slower growth for the probes of idle trunks: the queue drops of `herding_small.toml` were the same on three seeds.
  Stopping those probes at 5 ms of queue had already taken seed 72 from 25% to 9%.
- A lower threshold for the collapse (4.5 against 6): no gain.
- A caller's links share their bottleneck, as trunks do: 12.9% became 22.6% on fault seed 200007.
- Repair for 17% unverified loss behind a queue: 0.56% to 0 on one set, and 0 to 0.30% on the next.
- Severe loss that ignores the rate keeps a capacity: 15% to 14% missed audio when all callers of a region cross one policer.
- Acknowledgements wait for audio on every audio-only access link: 2.3% to 2.0% missed in tiny cells, and worse on mobile links.

## Budgets

**A queue longer than the slack.** Video stops when an acknowledgement is overdue, no sooner than the reverse delay after the
fall. In `long_queue.toml` that is 85 ms, by when the queue holds 525 ms. Audio and control then take 3.2 of 8 Mbit/s, and audio is on
time again at 240 ms: 85 + (525 - 240) / 0.6 = 560 ms, or 28 packets. 29 are missed, and 28 allowed. Withholding audio would drain the
queue sooner, but until feedback arrives, after 650 ms, the sender cannot tell this from a queue or a cut in the reverse direction
alone, where that audio arrives on time.

**A key frame at the fall.** Three layers send 27 kB at once, and another 16 kB before an acknowledgement is overdue. That is 490 ms
of 0.7 Mbit/s, and costs about 10 packets. It happens to about one flow in twenty, which is the remaining 2% of the cells. A window of
about 25 kB would avoid it, at the price of a round trip more for every key frame on every access link. It was not built.
