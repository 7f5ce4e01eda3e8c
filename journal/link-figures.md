# The link's figures up to release 0.1.0

These were the evidence for [the design of repair](link-repair.md). They have not been measured again.

## Scenarios

Simulated with `wovenline simulate scenarios/NAME.toml --seed N`, from seed 11 on. Video and wire bytes are those of the
lossy window. [results.md](../docs/results.md) has the runs on real processes.

| Scenario | Seeds | Audio on time, % | video2 on time, % | Wire bytes per payload byte |
|---|---|---|---|---|
| `clean` | 3 | 100 | 100 | 1.11 on trunks, 1.09 on access links |
| `four_hop_loss` | 6 | 99.999 to 100 | 99.99 | 1.43 |
| `four_hop_bursts` | 6 | 99.98 to 100 | 99.55 to 99.64 | 1.55 to 1.58 |
| `four_hop_single_call` | 30 | 99.98 to 100 | 99.76 to 99.93 | 1.58 to 1.60 |
| `mobile_access`, group `shaky` | 3 | 99.99 | 97.99 to 98.09 | |

## Each mechanism alone and together

![Missed audio and video against wire bytes, from 0% to 30% loss](../docs/link-repair.svg)

Simulated with `python3 bench/recovery/plot_repair.py build docs/link-repair.svg`, which needs matplotlib and also
prints the values. Each topology has two disjoint paths, and each point is one run of 20 s.

Copies on one path are made per hop and can be many, so they beat one end-to-end copy on a second path under independent
loss. A second path wins against long outages: with 40 ms outages that cover 15% of four hops, missed audio falls from
1.10% to 0.25% for 3% more bytes.

## Peers

`bench/recovery/run.sh build` (part of `make bench`) writes `build/bench/recovery.json`. The peers get the same
emulator and media, and some advantages: they run from the first relay to the last with ten calls per connection, they
do not encrypt, and they pay for no clock uncertainty. Their access links count only as delay.

It takes about 8 minutes on 32 idle cores: the scenarios with 100 calls run for 27 s, and contenders share the machine
where it has room. `valid` is false if the emulator or the load generator ran late for any contender. `--max-calls` and
`--duration-s` scale it down. It also prints its table in Markdown.

Real processes at the scenarios' own call counts, one valid run each, on a 32-core AMD EPYC VM. Each cell is missed audio in
% / missed video2 in % / wire bytes per delivered payload byte.

| Contender | `four_hop_loss` | `four_hop_bursts` | `four_hop_single_call` |
|---|---|---|---|
| **Wovenline** | 0.00 / 0.02 / 1.41 | 0.03 / 1.01 / 1.61 | 0.00 / 0.12 / 1.59 |
| libsrt per hop, unordered | 0.39 / 0.40 / 1.49 | 2.03 / 2.05 / 1.51 | 0.64 / 0.67 / 1.46 |
| the same, `SRTO_RETRANSMITALGO` 1 | 1.53 / 1.59 / 1.29 | 4.24 / 4.26 / 1.34 | 2.00 / 1.68 / 1.30 |
| the same, FEC 2x1 | 0.02 / 0.02 / 2.14 | 2.00 / 2.11 / 2.43 | 0.12 / 0.04 / 2.13 |
| SRT end to end | 47.94 / 47.80 / 2.76 | 49.23 / 49.14 / 2.72 | 48.31 / 47.46 / 2.74 |
| SRT end to end, FEC 2x1 | 34.91 / 34.92 / 3.12 | 47.18 / 48.64 / 4.19 | 35.38 / 34.12 / 3.09 |
| RIST end to end | 49.58 / 49.47 / 2.12 | 50.27 / 50.25 / 2.11 | 50.99 / 49.33 / 2.14 |
| RIST end to end, aggressive | 48.41 / 48.44 / 1.78 | 49.21 / 49.19 / 1.71 | 48.37 / 48.87 / 2.06 |
| Plain UDP | 47.86 / 47.88 / 1.59 | 49.18 / 49.14 / 1.63 | 47.75 / 47.58 / 1.59 |
| `missed_audio_ratio`, goal 0.25 | 0.000 | 0.015 | 0.000 |

`missed_audio_ratio` is Wovenline's missed audio over that of the best peer with no more wire bytes, in the worst
scenario. The end-to-end transports have no time for a retransmission: their round trip equals the 240 ms of slack.

## CPU time and memory

Real, from `bench/link/run.sh build` in one run on an idle AMD EPYC VM. On another VM, runs differed by up to a factor of two.
A figure covers sending, receiving and acknowledging one message of about 800 bytes, with ciphers and one copy in place of the kernel.

| Link | ns per message |
|---|---|
| Access link, one call | 850 |
| Trunk with 100 calls; with 1,000 | 770; 860 |
| 100 calls at 1% loss; at 15% | 800; 1,170 |
| 100 calls at 15% loss, all video under parity | 3,050 |

A new link takes 6.7 KB in this benchmark.

## Limits

Except for the four hops with 40 ms outages, these figures were measured on release 0.1.0 or earlier.

- On a hop with no round left and a slack of fewer than 9 bursts, video relies on copies. At 15% loss the budget covers
  video0 and video1 but only part of video2 (86% on time, simulated).
- With outages of 40 ms that cover 15% of the time, about 0.5% of audio misses its deadline on two hops of 50 ms, and
  1.4% to 2.1% on four of 30 ms (simulated).
- A single video call with 30% random loss starts backoffs, and misses 0.4% of video0; one run in 150 misses a quarter
  of it (simulated).
- A cut of 300 ms on the only path, behind a policer, costs each flow about 10 audio packets (simulated). Nothing is
  resent until a probe is answered, and access links to standbys in the other region add their copies.
- Stalls of the peer still raise suspicion. Relays that are paused for 20 to 150 ms, 30% of the time, cost under 0.01% of
  audio but double the bytes on trunks (simulated).
- Under bursts, a trunk that carries only a few audio calls sends 6 to 10 wire bytes per payload byte, unless it is
  behind a bottleneck.
