# Repair on one hop

Figures are simulated unless marked. "Chain" is `tests/support/link_chain.h`: links and the lab's network model, without
relays. Triples are audio on time % / video2 on time % / wire bytes per payload byte.

## The problem

Four hops of 30 ms at 15% loss leave two or three retransmission rounds in all. Retransmission alone misses 1.8% of
audio. One copy of everything doubles the bytes, and no code costs less than 1.176 times the clean 1.107, or 1.30.

## One cost function instead of rules

Every transmission minimizes its expected bytes plus a price for missing the deadline, by dynamic programming over the
slack and the hops ahead (`redundancy_table.cc`). The same price sizes parity.

| Version | Chain result | What it showed |
|---|---|---|
| Table over whole rounds | 100 calls: 99.99 / 99.91 / 1.37. One call: 100 / 99.04 / 1.53, but 99.91 with parity off. Bursts: 99.68 / 99.03 / 1.63 | Parity made a single call worse. The likely cause: waiting for a block pushed retransmissions past the deadline, also of messages that only shared a protected datagram. |
| Table over twelfths of a round, with the spacing as a choice; every chunk bounds its datagram's parity delay | One call: 100 / 99.96 / 1.55. Bursts, 30 calls: 99.82 / 98.81 / 1.63 | Kept. |
| The table knows that parity is cheaper than copies on a busy link | 40 calls: 1.404 to 1.403; with 145 ms of slack 1.468 to 1.458 | Expected much more. It helps only just below a whole number of rounds. |
| Lower prices under independent loss (audio 20,000 to 3,000, video2 80 to 70) | 1.458 to 1.453 | Small. |
| Video's price times 1, 0.6 and 0.35 under bursts, 15 calls, full simulator | video2 97.8, 97.8, 97.6 at 1.79, 1.67, 1.58 | An outage takes the whole frame anyway. Kept 0.5. |
| Video's price times 0.45 under independent loss | One call: video2 99.6 to 98.8, for 0.05 bytes | Rejected. |

## Each mechanism alone and together

`bench/recovery/plot_repair.py`, 12 calls; the plot is in `docs/link.md`. Cells are missed audio % / missed video2 % /
wire bytes. With `copies` off, parity covers audio too.

| Four hops of 30 ms | 0% | 2% | 5% | 10% | 15% | 20% | 30% |
|---|---|---|---|---|---|---|---|
| retransmission only | 0.00 / 0.00 / 1.13 | 0.00 / 0.00 / 1.16 | 0.06 / 0.08 / 1.20 | 0.37 / 0.53 / 1.27 | 1.77 / 2.11 / 1.36 | 4.56 / 5.10 / 1.47 | 15.35 / 17.60 / 1.81 |
| copies only | 0.00 / 0.00 / 1.13 | 0.02 / 8.28 / 1.87 | 0.05 / 10.02 / 2.15 | 0.04 / 31.28 / 2.40 | 0.12 / 45.47 / 2.62 | 0.12 / 57.37 / 2.88 | 0.82 / 74.26 / 3.46 |
| block parity only | 0.00 / 0.00 / 1.13 | 0.01 / 0.00 / 1.30 | 0.03 / 0.03 / 1.42 | 0.00 / 0.00 / 1.59 | 0.09 / 0.09 / 1.76 | 0.05 / 0.13 / 1.93 | 3.42 / 3.58 / 2.14 |
| sliding-window parity only | 0.00 / 0.00 / 1.13 | 0.00 / 0.00 / 1.31 | 0.00 / 0.00 / 1.42 | 0.00 / 0.00 / 1.60 | 0.00 / 0.00 / 1.77 | 0.00 / 0.00 / 1.95 | 0.06 / 0.09 / 2.12 |
| retransmission + copies | 0.00 / 0.00 / 1.13 | 0.00 / 0.00 / 1.16 | 0.00 / 0.02 / 1.21 | 0.00 / 0.12 / 1.35 | 0.00 / 0.38 / 1.50 | 0.00 / 0.68 / 1.73 | 0.00 / 9.95 / 2.18 |
| all, block parity | 0.00 / 0.00 / 1.13 | 0.00 / 0.00 / 1.17 | 0.01 / 0.02 / 1.21 | 0.00 / 0.11 / 1.35 | 0.00 / 0.35 / 1.49 | 0.00 / 0.82 / 1.66 | 0.00 / 4.59 / 2.13 |
| all, sliding-window parity | 0.00 / 0.00 / 1.13 | 0.00 / 0.00 / 1.17 | 0.00 / 0.02 / 1.21 | 0.00 / 0.08 / 1.36 | 0.00 / 0.31 / 1.50 | 0.00 / 0.76 / 1.69 | 0.00 / 5.57 / 2.18 |

| One hop of 140 ms, no time for a retry | 0% | 2% | 5% | 10% | 15% | 20% | 30% |
|---|---|---|---|---|---|---|---|
| retransmission only | 0.00 / 0.00 / 1.12 | 2.30 / 3.36 / 1.16 | 5.00 / 4.97 / 1.19 | 10.05 / 10.02 / 1.26 | 15.27 / 15.20 / 1.33 | 20.19 / 20.05 / 1.42 | 30.36 / 30.08 / 1.62 |
| copies only | 0.00 / 0.00 / 1.16 | 0.01 / 2.11 / 1.79 | 0.00 / 2.43 / 2.08 | 0.00 / 8.61 / 2.20 | 0.02 / 12.76 / 2.29 | 0.03 / 17.30 / 2.38 | 0.27 / 26.52 / 2.56 |
| block parity only | 0.00 / 0.00 / 1.12 | 0.00 / 0.00 / 1.28 | 0.00 / 0.00 / 1.39 | 0.00 / 0.00 / 1.56 | 0.00 / 0.00 / 1.73 | 0.00 / 0.00 / 1.91 | 0.64 / 0.80 / 2.10 |
| sliding-window parity only | 0.00 / 0.00 / 1.12 | 0.00 / 0.00 / 1.28 | 0.00 / 0.00 / 1.39 | 0.00 / 0.00 / 1.56 | 0.00 / 0.00 / 1.73 | 0.01 / 0.01 / 1.91 | 0.02 / 0.01 / 2.10 |
| retransmission + copies | 0.00 / 0.00 / 1.16 | 0.00 / 1.99 / 1.79 | 0.00 / 2.65 / 2.08 | 0.00 / 8.45 / 2.20 | 0.04 / 12.90 / 2.29 | 0.03 / 17.19 / 2.38 | 0.23 / 26.11 / 2.56 |
| all, block parity | 0.00 / 0.00 / 1.16 | 0.00 / 0.00 / 1.31 | 0.01 / 0.00 / 1.41 | 0.00 / 0.04 / 1.59 | 0.00 / 0.00 / 1.76 | 0.00 / 0.08 / 1.92 | 0.04 / 0.16 / 2.26 |
| all, sliding-window parity | 0.00 / 0.00 / 1.16 | 0.00 / 0.00 / 1.31 | 0.00 / 0.00 / 1.41 | 0.00 / 0.00 / 1.59 | 0.00 / 0.01 / 1.76 | 0.00 / 0.00 / 1.92 | 0.02 / 0.00 / 2.26 |

Alone, sliding-window parity misses less than block parity at the same bytes and CPU time (2.6 and 2.8 µs per message,
real), so it was the default for a while. Next to retransmission it gains little and costs more: `four_hop_loss` gives
99.89% of video2 at 1.459 bytes with it, and 99.85% at 1.443 with blocks. Blocks are the default, and `parity` is the
switch. Copies on two disjoint paths belong to the relay and are not in this comparison.

## Smaller choices

| Choice | With | Without | Decision |
|---|---|---|---|
| Tail probes, one call at 15% | 99.995 / 99.90 / 1.60, 481 datagrams/s | 100 / 99.87 / 1.57, 386 datagrams/s | A wrong guess: they seemed essential for a single call, but audio and its copies reveal losses soon enough. |
| Tail probes, video0 only at 5% | p99 64 ms over the path's delay, 325 datagrams/s | 80 ms, 122 datagrams/s | Off below 18% loss. Above it they give the congestion controller the samples that it needs. |
| Splitting at 15% loss, 30 calls | 99.987% of video2 at 1.432, equal sizes | 99.993% at 1.413, 21% more datagrams | Whole messages from 3% loss, except where CPU time matters more. For one call the difference is 1.69 to 1.60. |
| A copy of last-chance audio on a clean link | 99.6% in the 2 s after a jump to 15%, on a 120 ms hop | 98.1% | Kept, at 3.5% of a video call's bytes on such hops. |
| Budget that drops later copies and higher layers first | video0 99.7, video1 97.8, video2 87.4 on a long hop without parity | 89.6, 89.9, 90.0 | Kept. The first budget also left 2% of audio unrepaired. |
| Repeating audio while acknowledgements are overdue, two hops with 40 ms outages | 99.54% | 98.87% | Kept. A third of the gain needed the stall pacing to stand aside. An ideal sender would reach about 99.87% (computed). |

## Failures found on the way

- **False MTU alarms** took 1.5% to 4.5% of the time on a busy lossy trunk, because evidence was cleared only by a packet
  as large as the largest missing one. Now any packet as large as a missing one clears it.
- **False suspicion under bursts.** With a fixed 80 ms, 10 ms outages made relays detour, and video0 fell to 96.1%,
  below video2. The delay now follows the measured outages, and video0 is at 98.7%.
- **Outages taken for a policer.** The congestion tests assume independent loss. One call under 10 ms outages spiralled
  to a capacity of 113 kbit/s: 97.3% of audio and 22% of video2. `OutageFilter` hands recurring outages to the
  controller as their mean: 99.97% and 97.1%, with no false limit in 20 bursty cases. At 30% independent loss a single
  call still sheds video 10% to 30% of the time.
- **The peer benchmark first flattered us.** Unordered libsrt delivered 88.6%, because a blocking read wakes only for
  in-order data. With polling it delivers 99.8%. One connection for 100 calls delivered nothing (on a busy machine), so
  each connection now carries ten.

## What remains

- The full simulator misses about 0.15% of video2 on `four_hop_loss`, where a chain with a similar slack misses 0.03%,
  and the price of a miss hardly changes that. The cause is not known. A guess: the trunks' estimate of the latest
  departure is later than what the receiver's deadline proof accepts.
- One real `four_hop_loss` run of an early version, on a busy machine, had 99.97% of audio but 95.7% of video2, with
  video1 at 99.8%. That pattern suggests shedding after scheduling stalls; it was not confirmed.
- Parity is not interleaved, so a long hop with bursts relies on copies.

## The peer comparison on an idle machine

Commit ca5537a, real processes, `--max-calls 10 --duration-s 20`, the three scenarios at the same time, one run each. All
runs of four_hop_bursts and four_hop_single_call were valid, and docs/link.md has their audio figures. The ratios were
0.059 and 0; the busy machine had given 0.03 in bursts. four_hop_loss also gave 0, but its rows and their validity were
not retained. Video is where we lose: we missed 3.2% and 3.0% of video2, and libsrt per hop 1.5% and 0.3%.
