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

`bench/recovery/plot_repair.py`, 12 calls, one seed; the plot is in `docs/link.md`. Each topology has two disjoint paths.
Cells are missed audio % / missed video2 % / wire bytes. With `copies` off, parity covers audio too. The cells with 40 ms
outages are noisy, because a few long outages decide them.

| Four hops of 30 ms | 0% | 2% | 5% | 10% | 15% | 20% | 30% |
|---|---|---|---|---|---|---|---|
| retransmission only | 0.00 / 0.00 / 1.13 | 0.01 / 0.00 / 1.16 | 0.03 / 0.05 / 1.20 | 0.69 / 0.69 / 1.28 | 2.48 / 2.61 / 1.37 | 4.61 / 5.27 / 1.47 | 23.58 / 22.49 / 1.89 |
| copies on one path only | 0.00 / 0.00 / 1.13 | 0.01 / 8.35 / 1.84 | 0.05 / 9.78 / 2.15 | 0.05 / 31.11 / 2.40 | 0.10 / 44.94 / 2.62 | 0.08 / 56.49 / 2.88 | 0.33 / 74.24 / 3.57 |
| copies on two paths only | 0.00 / 0.00 / 1.19 | 0.59 / 13.37 / 1.30 | 3.36 / 18.36 / 1.36 | 11.95 / 34.64 / 1.56 | 23.09 / 47.74 / 1.83 | 35.29 / 58.82 / 2.15 | 58.39 / 75.79 / 3.16 |
| block parity only | 0.00 / 0.00 / 1.13 | 0.00 / 0.01 / 1.30 | 0.02 / 0.04 / 1.42 | 0.00 / 0.04 / 1.59 | 0.07 / 0.10 / 1.76 | 1.87 / 0.13 / 1.99 | 11.70 / 4.81 / 2.18 |
| sliding-window parity only | 0.00 / 0.00 / 1.13 | 0.00 / 0.00 / 1.31 | 0.00 / 0.00 / 1.43 | 0.00 / 0.00 / 1.60 | 0.14 / 0.00 / 1.85 | 0.00 / 0.00 / 1.95 | 3.43 / 3.42 / 2.17 |
| retransmission + copies on one path | 0.00 / 0.00 / 1.13 | 0.00 / 0.00 / 1.16 | 0.00 / 0.01 / 1.22 | 0.00 / 0.15 / 1.37 | 0.00 / 0.12 / 1.56 | 0.01 / 0.26 / 1.78 | 0.00 / 11.12 / 2.21 |
| retransmission + copies on two paths | 0.00 / 0.00 / 1.19 | 0.00 / 0.01 / 1.22 | 0.00 / 0.05 / 1.26 | 0.00 / 0.50 / 1.33 | 0.09 / 2.17 / 1.42 | 0.46 / 5.18 / 1.54 | 5.46 / 20.53 / 1.93 |
| all on one path, block parity | 0.00 / 0.00 / 1.13 | 0.00 / 0.00 / 1.17 | 0.00 / 0.01 / 1.21 | 0.00 / 0.06 / 1.35 | 0.00 / 0.07 / 1.48 | 0.00 / 0.10 / 1.63 | 0.00 / 0.24 / 2.02 |
| all on one path, sliding-window parity | 0.00 / 0.00 / 1.13 | 0.00 / 0.00 / 1.17 | 0.00 / 0.01 / 1.22 | 0.00 / 0.04 / 1.35 | 0.00 / 0.05 / 1.49 | 0.00 / 0.03 / 1.64 | 0.00 / 0.15 / 2.04 |
| all, always two paths | 0.00 / 0.00 / 1.19 | 0.00 / 0.00 / 1.23 | 0.00 / 0.01 / 1.28 | 0.00 / 0.03 / 1.45 | 0.00 / 0.06 / 1.57 | 0.00 / 0.06 / 1.72 | 0.00 / 0.14 / 2.16 |
| default: all, two paths as needed | 0.00 / 0.00 / 1.13 | 0.00 / 0.00 / 1.17 | 0.00 / 0.01 / 1.21 | 0.00 / 0.05 / 1.35 | 0.00 / 0.08 / 1.48 | 0.00 / 0.07 / 1.73 | 0.00 / 0.22 / 2.18 |

| Four hops of 30 ms, outages of 40 ms | 0% | 2% | 5% | 10% | 15% | 20% | 30% |
|---|---|---|---|---|---|---|---|
| retransmission only | 0.00 / 0.00 / 1.13 | 0.30 / 0.80 / 1.18 | 0.30 / 1.62 / 1.24 | 1.10 / 7.46 / 1.42 | 3.55 / 18.73 / 1.63 | 5.32 / 24.11 / 1.82 | 15.54 / 48.37 / 2.58 |
| copies on one path only | 0.00 / 0.00 / 1.13 | 1.48 / 6.74 / 1.49 | 3.98 / 12.34 / 2.07 | 7.69 / 28.03 / 2.70 | 9.13 / 44.52 / 3.13 | 13.25 / 57.62 / 3.60 | 21.77 / 75.73 / 5.20 |
| copies on two paths only | 0.00 / 0.00 / 1.19 | 0.51 / 7.51 / 1.26 | 5.32 / 19.76 / 1.42 | 15.00 / 37.14 / 1.70 | 25.66 / 50.02 / 1.96 | 39.31 / 60.09 / 2.32 | 62.81 / 76.88 / 3.34 |
| block parity only | 0.00 / 0.00 / 1.13 | 5.29 / 6.53 / 2.17 | 13.10 / 16.66 / 2.39 | 24.99 / 38.35 / 2.91 | 34.52 / 46.65 / 3.21 | 43.92 / 57.80 / 3.77 | 62.24 / 80.70 / 5.80 |
| sliding-window parity only | 0.00 / 0.00 / 1.13 | 6.32 / 7.83 / 1.40 | 14.94 / 18.98 / 1.70 | 24.00 / 37.85 / 2.54 | 30.67 / 49.38 / 3.10 | 42.45 / 60.25 / 3.80 | 61.43 / 78.93 / 6.05 |
| retransmission + copies on one path | 0.00 / 0.00 / 1.13 | 0.28 / 1.02 / 1.22 | 0.22 / 1.52 / 1.35 | 1.09 / 7.83 / 1.77 | 1.52 / 15.59 / 2.19 | 1.97 / 20.01 / 2.50 | 4.79 / 49.01 / 3.73 |
| retransmission + copies on two paths | 0.00 / 0.00 / 1.19 | 0.00 / 1.03 / 1.24 | 0.01 / 1.31 / 1.32 | 0.30 / 8.43 / 1.52 | 1.00 / 16.25 / 1.70 | 3.04 / 22.96 / 1.91 | 13.32 / 47.20 / 2.55 |
| all on one path, block parity | 0.00 / 0.00 / 1.13 | 0.28 / 1.02 / 1.22 | 0.27 / 1.54 / 1.35 | 0.59 / 7.67 / 1.74 | 1.38 / 12.89 / 2.15 | 2.25 / 21.27 / 2.55 | 5.95 / 53.93 / 3.74 |
| all on one path, sliding-window parity | 0.00 / 0.00 / 1.13 | 0.28 / 1.02 / 1.22 | 0.27 / 1.54 / 1.35 | 0.59 / 7.67 / 1.74 | 1.38 / 12.89 / 2.15 | 2.25 / 21.27 / 2.55 | 5.95 / 53.93 / 3.74 |
| all, always two paths | 0.00 / 0.00 / 1.19 | 0.00 / 1.00 / 1.29 | 0.04 / 1.57 / 1.48 | 0.05 / 7.18 / 1.98 | 0.28 / 16.95 / 2.42 | 0.79 / 22.62 / 2.87 | 4.53 / 51.09 / 4.09 |
| default: all, two paths as needed | 0.00 / 0.00 / 1.13 | 0.29 / 1.01 / 1.22 | 0.30 / 1.54 / 1.36 | 0.29 / 8.41 / 1.83 | 0.46 / 13.14 / 2.32 | 0.74 / 22.42 / 2.82 | 5.39 / 46.18 / 3.58 |

| Two hops of 80 ms, no time for a retry | 0% | 2% | 5% | 10% | 15% | 20% | 30% |
|---|---|---|---|---|---|---|---|
| retransmission only | 0.00 / 0.00 / 1.13 | 4.06 / 6.91 / 1.19 | 9.78 / 9.79 / 1.23 | 19.55 / 19.10 / 1.35 | 28.00 / 27.90 / 1.48 | 35.23 / 36.39 / 1.63 | 51.03 / 51.08 / 2.00 |
| copies on one path only | 0.00 / 0.00 / 1.17 | 0.03 / 4.44 / 1.80 | 0.01 / 5.12 / 2.11 | 0.02 / 16.38 / 2.27 | 0.08 / 24.72 / 2.40 | 0.07 / 32.64 / 2.55 | 0.09 / 47.80 / 2.93 |
| copies on two paths only | 0.00 / 0.00 / 1.18 | 0.18 / 7.06 / 1.25 | 1.01 / 9.61 / 1.29 | 3.69 / 19.08 / 1.40 | 8.09 / 27.86 / 1.52 | 13.93 / 35.96 / 1.67 | 28.04 / 51.25 / 2.05 |
| block parity only | 0.00 / 0.00 / 1.13 | 0.00 / 0.00 / 1.29 | 0.00 / 0.00 / 1.43 | 0.02 / 0.03 / 1.61 | 0.04 / 0.03 / 1.77 | 0.20 / 0.08 / 1.95 | 3.99 / 4.45 / 2.16 |
| sliding-window parity only | 0.00 / 0.00 / 1.13 | 0.00 / 0.00 / 1.29 | 0.00 / 0.00 / 1.44 | 0.00 / 0.00 / 1.61 | 0.00 / 0.01 / 1.78 | 0.01 / 0.00 / 1.95 | 0.85 / 0.21 / 2.13 |
| retransmission + copies on one path | 0.00 / 0.00 / 1.17 | 0.01 / 4.33 / 1.77 | 0.04 / 5.07 / 2.12 | 0.03 / 16.17 / 2.28 | 0.06 / 24.47 / 2.40 | 0.07 / 32.10 / 2.54 | 0.87 / 46.52 / 2.91 |
| retransmission + copies on two paths | 0.00 / 0.00 / 1.18 | 0.14 / 6.81 / 1.25 | 0.91 / 9.89 / 1.29 | 4.18 / 19.18 / 1.40 | 8.67 / 27.87 / 1.52 | 14.01 / 35.97 / 1.68 | 28.01 / 50.72 / 2.06 |
| all on one path, block parity | 0.00 / 0.00 / 1.17 | 0.00 / 0.02 / 1.33 | 0.01 / 0.05 / 1.44 | 0.00 / 0.09 / 1.63 | 0.02 / 0.22 / 1.81 | 0.00 / 0.20 / 1.99 | 0.00 / 0.77 / 2.34 |
| all on one path, sliding-window parity | 0.00 / 0.00 / 1.17 | 0.01 / 0.00 / 1.33 | 0.02 / 0.00 / 1.43 | 0.01 / 0.00 / 1.61 | 0.02 / 0.00 / 1.78 | 0.02 / 0.00 / 1.95 | 0.02 / 0.00 / 2.33 |
| all, always two paths | 0.00 / 0.00 / 1.22 | 0.00 / 0.04 / 1.46 | 0.00 / 0.10 / 1.58 | 0.00 / 0.10 / 1.81 | 0.00 / 0.08 / 2.02 | 0.00 / 0.13 / 2.21 | 0.00 / 0.90 / 2.63 |
| default: all, two paths as needed | 0.00 / 0.00 / 1.22 | 0.00 / 0.03 / 1.46 | 0.00 / 0.06 / 1.58 | 0.00 / 0.13 / 1.81 | 0.00 / 0.06 / 2.01 | 0.00 / 0.24 / 2.20 | 0.00 / 0.64 / 2.62 |

| Two hops of 80 ms, outages of 5 ms | 0% | 2% | 5% | 10% | 15% | 20% | 30% |
|---|---|---|---|---|---|---|---|
| retransmission only | 0.00 / 0.00 / 1.13 | 4.33 / 4.40 / 1.18 | 9.76 / 10.07 / 1.24 | 17.29 / 19.37 / 1.35 | 24.32 / 27.76 / 1.48 | 27.87 / 37.08 / 1.68 | 33.36 / 51.55 / 2.15 |
| copies on one path only | 0.00 / 0.00 / 1.17 | 0.03 / 2.88 / 1.74 | 0.00 / 5.31 / 2.20 | 0.01 / 15.90 / 2.38 | 0.00 / 23.92 / 2.58 | 0.00 / 33.58 / 2.84 | 0.01 / 45.02 / 3.41 |
| copies on two paths only | 0.00 / 0.00 / 1.18 | 0.14 / 4.63 / 1.23 | 0.87 / 10.11 / 1.30 | 3.71 / 19.30 / 1.41 | 8.07 / 27.73 / 1.55 | 12.38 / 36.80 / 1.73 | 26.62 / 52.28 / 2.27 |
| block parity only | 0.00 / 0.00 / 1.13 | 0.21 / 0.25 / 1.87 | 0.31 / 0.28 / 2.07 | 1.13 / 1.61 / 2.11 | 2.49 / 2.57 / 2.14 | 6.59 / 8.32 / 2.25 | 17.31 / 29.54 / 2.82 |
| sliding-window parity only | 0.00 / 0.00 / 1.13 | 3.36 / 3.87 / 1.37 | 4.69 / 6.43 / 1.55 | 6.30 / 9.86 / 1.80 | 10.98 / 15.12 / 2.06 | 12.00 / 17.77 / 2.33 | 19.09 / 30.90 / 2.92 |
| retransmission + copies on one path | 0.00 / 0.00 / 1.17 | 0.04 / 2.80 / 1.77 | 0.01 / 5.38 / 2.19 | 0.00 / 15.81 / 2.36 | 0.00 / 23.65 / 2.61 | 0.01 / 31.94 / 2.84 | 0.05 / 45.40 / 3.47 |
| retransmission + copies on two paths | 0.00 / 0.00 / 1.18 | 0.14 / 4.63 / 1.23 | 0.97 / 10.17 / 1.30 | 3.72 / 19.29 / 1.41 | 8.23 / 27.74 / 1.55 | 12.51 / 37.51 / 1.76 | 25.65 / 51.54 / 2.32 |
| all on one path, block parity | 0.00 / 0.00 / 1.17 | 0.03 / 1.20 / 1.65 | 0.00 / 0.96 / 1.93 | 0.00 / 1.40 / 2.27 | 0.00 / 1.91 / 2.44 | 0.00 / 6.80 / 2.67 | 0.14 / 22.16 / 3.23 |
| all on one path, sliding-window parity | 0.00 / 0.00 / 1.17 | 0.03 / 3.95 / 1.43 | 0.01 / 7.44 / 1.61 | 0.00 / 12.49 / 1.90 | 0.00 / 16.13 / 2.24 | 0.01 / 18.63 / 2.68 | 0.06 / 28.50 / 3.43 |
| all, always two paths | 0.00 / 0.00 / 1.22 | 0.00 / 1.31 / 1.83 | 0.00 / 0.77 / 2.13 | 0.00 / 1.25 / 2.53 | 0.00 / 1.83 / 2.82 | 0.00 / 6.93 / 3.11 | 0.05 / 22.49 / 4.01 |
| default: all, two paths as needed | 0.00 / 0.00 / 1.22 | 0.00 / 1.24 / 1.82 | 0.00 / 0.77 / 2.12 | 0.00 / 1.02 / 2.52 | 0.00 / 2.00 / 2.87 | 0.00 / 7.39 / 3.19 | 0.02 / 23.64 / 4.08 |

Sliding-window parity misses less than block parity under independent loss at about the same bytes and CPU time (2.6 and
2.8 µs per message, real), so it was the default for a while. Blocks are the default because they can be interleaved:
1.9% against 16% of video2 with 5 ms outages at 15%.

One copy on a second path is the weakest repair under independent loss, because it must survive every hop: 23% missed on
four hops at 15%, against 0.10% for copies per hop. It is the best against long outages, which last as long as any
spacing that the slack allows. So the default copies to a second path only while the first is suspect or too lossy, and
that gets most of the gain from 15% loss on. Below it, `two_path_copies = "always"` is better for audio and costs 5% more
bytes on a clean mesh.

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

## Where video2 died on the four-hop scenarios

Real processes missed their targets (99.49% under independent loss, 96.96% under bursts) where the simulator met them
(99.85%, 98.2%). Ten calls on real processes reproduced it: 96.3% to 96.4% in three runs. Temporary counters recorded the
slack and the copies of each message's last transmission. About two thirds of the misses had lost their last round, with
its one copy, and the rest expired in the queue. Real processes have 10 to 20 ms less slack after two rounds. The
simulator gives the same result with 0.5 ms more delay and 1.5 ms of jitter on each trunk, and 1 ms of each on access
links; "noisy" below is that variant, with 10 calls, as the mean of 4 to 6 seeds.

| Noisy, bursts of 10 ms | Missed video2, % | Wire bytes | What it showed |
|---|---|---|---|
| Before | 3.27 | 1.698 | |
| No pacing at all | 2.76 | 1.696 | False backoffs are a small part. |
| Splitting messages under bursts | 3.41 | 1.700 | Nothing. |
| video2's price doubled, the lower layers' times 0.8 | 1.93 | 1.775 | Prices alone cannot meet both targets. |
| **Retransmission during the outage** | 1.97 | 1.619 | Better on both axes. |
| The same, and the table knows of the shorter delay | 1.82 | 1.564 | |
| The same, and prices of 160, 120 and 100 for the layers | 1.23 | 1.638 | Kept. |

A loss used to be reported once a later datagram arrived, so each round took the rest of the outage longer: 10 ms on
average, with an exponential tail. An acknowledgement's hold time already said for how long nothing had arrived, so the
receiver only had to keep sending it. Without reverse media it needs its own datagrams: a one-way chain delivered 99.14%
of video2 at 1.604 without them, and 99.55% at 1.573 with them. Under independent loss the same detection gained nothing
for one call (0.14% either way), so it is off there.

The first version raised missed audio on two hops of 50 ms from 0.03% to 0.25%. The shorter round made the table rely on
a retransmission, and an old fault then mattered: the retransmission waited for the outcome of a repeat that a timeout
had sent a round later. Repeats no longer count as pending, which gave 0.003%. They are still worth having: without
them, 40 ms outages on four hops miss 2.5% of audio instead of 1.4%. Repeating after any earlier outage, and not only
while the loss estimate is high, lowered the mean over outages of 40 to 100 ms from 1.54% to 1.37%.

Under independent loss the cause was another. The slack of `four_hop_loss` is just three rounds, and the table relied on
a last retransmission that batching and the receiver's handoff made late. A variant with *less* slack missed a fifth as
much, which gave it away. With 50 calls and access delays from 18 to 21 ms:

| Margin taken off the slack | Missed video2, mean and worst, % | Wire bytes |
|---|---|---|
| None | 0.14, 0.29 | 1.463 |
| 1 ms, and 1 ms per hop ahead | 0.04, 0.10 | 1.458 |
| **3 ms, and 1 ms per hop ahead** | 0.02, 0.04 | 1.452 |

A margin of 5 ms changed nothing more. Video's prices times 0.4 saved 0.01 bytes and doubled the misses; rejected.

## Interleaved parity

One hop of 140 ms at 15% loss, 8 calls, two seeds. Cells are missed video0 % / missed video2 % / wire bytes.

| Burst | Copies | Interleaved parity |
|---|---|---|
| 3 ms | 6.40 / 6.00 / 1.90 (plain blocks) | 0.24 / 0.49 / 2.17 |
| 5 ms | 2.42 / 11.18 / 2.25 | 0.22 / 0.35 / 2.24 |
| 10 ms | 0.48 / 15.07 / 2.35 | 1.49 / 1.61 / 2.28 |
| 20 ms | 0.69 / 14.67 / 2.35 | 3.74 / 4.80 / 2.33 |
| 40 ms | 1.55 / 13.88 / 2.32 | 7.14 / 8.11 / 2.37 |

Parity protects all layers alike, whereas the budget gives copies to video0 first. It is used when a block spans 8 bursts,
so not in the last two rows. Copies for video0 beside parity for the rest were worse in the mean (1.75 / 4.00 against
1.62 / 3.52). Sources take 60% of a block's time: 45%, 55% and 65% missed 1.67%, 1.46% and 1.22%.

A wrong guess: interleaving was expected to help `four_hop_bursts`. Its last round has about 40 ms, or four bursts. Against
a single outage, a copy at the end of that time is the best code of rate one half, so nothing changed there.

## Audio at high loss and on narrow links

| Choice | Without | With |
|---|---|---|
| Six copies instead of four, and a budget of 8 instead of 6; one call, one hop of 140 ms, at 30% and 45% loss | 0.22%, 1.38% missed | 0.01%, 0.35% |
| video0's table for audio behind a bottleneck; mean of 18 cases at 1 Mbit/s with 15% to 30% loss | 0.92% missed, 17% bad windows, 4.08 bytes | 0.64%, 10%, 3.71 |
| A copy may leave a third of its spacing early, and asks for no immediate acknowledgement; one audio call, 20 ms bursts, hops of 35 and 110 ms | 7.1 and 11.8 bytes | 6.3 and 9.8, the same misses |

Eight copies gained little more. The cheaper table is a trade: at 30% loss behind a queue it took four calls from 2.7% to
0.6%, and under 20 ms bursts it raised some cases from 0.5% to 1.0%. Applying it whenever a capacity is known was worse
(0.85%), because audio beside video can displace the video.

## Parity for audio behind a bottleneck

On a 100 ms hop with a cap and 15% loss, 0.4% of audio was missed without any queue drop. No retransmission fits, three
copies (0.05%) take four times the audio, and a constrained trunk sent two. Audio now has a second parity encoder. Both
reserve ranges of the same symbol numbers, so the wire format and the decoder are unchanged.

Simulated, 12 to 16 seeds, missed audio in % at the onset (6 s) / afterwards. Each row adds to the one above. `far` is
`far_lossy_bottleneck.toml`, `narrow` the same with 4.5 Mbit/s, and `short` is `short_queue_lossy_bottleneck.toml`.

| Change | `far` | `narrow` | `short` |
|---|---|---|---|
| Copies | 1.92 / 0.40 | 4.79 / 1.96 | 10.6 / 7.6 |
| Parity in the place of copies | 2.31 / 0.20 | 4.25 / 0.94 | 7.2 / 3.6 |
| Sources of about one packet (parity had been twice the mean source) | 2.32 / 0.16 | 3.58 / 0.55 | 6.1 / 1.7 |
| Paced like retransmissions (a backoff had discarded it) | 1.67 / 0.01 | 2.65 / 0.25 | 4.1 / 0.67 |
| Sized for 17% beyond the accepted loss | 1.55 / 0.05 | 2.63 / 0.16 | 4.1 / 0.94 |
| A copy on a clean trunk if the retransmission would not fit behind a queue | 0.75 / 0.01 | 3.09 / 0.10 | 4.0 / 0.74 |
| Chosen by the share of original audio; at most 18% | 0.64 / 0.01 | 1.27 / 0.01 | 4.1 / 0.83 |

- The share first included repair, so a trunk alternated between copies and parity every 250 ms.
- Without the bound of 18%, stress seed 296 accepted 35% of its own overload as random, sized parity for it, and missed
  7% of audio. With parity up to 1.5 rounds, the same scenario missed 3.5% against 0.9% at 1.2 rounds.
- Parity for unaccepted loss feeds a bottleneck without random loss. With audio at 70% of such a cap, bad windows were
  3.0% before, 4.5% with 5% beyond the accepted loss and 6.3% without a limit; `far` had 1.8% and 0.5%. It is 8%.
- The blind copy also doubled audio that a failover replayed onto a narrow detour (stress seed 130: 0.60% to 0.96%). A link
  without audio, or whose audio has just jumped, no longer counts it as cheap: 0.18%.

## False falls of the MTU

A short queue or a policer drops large datagrams first, so the MTU fell, and the loss of larger datagrams was then kept from
the controller for a round trip. Simulated, 12 seeds:

| Rule | `policed_mobile_access`, bad windows | `short`, missed at the onset |
|---|---|---|
| Before | 2.6% | 4.2% |
| The MTU never falls (a bound, not an option) | 0.8% | 2.7% |
| A delivered larger packet corrects the fall | 1.3% | 3.9% |
| Also no fall while small packets are lost more than usual | 0.9% | 2.9% |

The first version counted every packet up to the largest delivered one as small. A real fall under 10% loss then never took
effect on some trunks (5% of video0 missed), since sizes just above the new MTU had been delivered before it.

## The backlog after a short cut

Two regions of two relays, 60 audio calls (4.2 Mbit/s), a 9.2 Mbit/s policer and four cuts of 300 ms. After the first
cut, one trunk sent 160 Mbit/s. The outage's own losses were already kept out of the estimate. The traces showed another
chain:

1. The idle trunks that took the detour became suspect too, and each handover multiplied the duplicates: one trunk
   received 1,366 in 40 ms, and held 260 KB when the cut ended.
2. The first acknowledgement ended the stall, and with it all pacing. The backlog left at once, and the policer dropped
   most of it.
3. That loss was real, so retransmissions got up to six copies each, which the policer dropped too.

`OutageRecovery` now bounds a trunk for 400 ms after its suspicion. Seeds 1 to 12:

| Variant | Missed audio, % | Worst flow on time, % | Longest gap, mean and maximum, ms | Runs that refuse a call |
|---|---|---|---|---|
| Before | 4.59 | 70.0 | 1,411; 3,359 | 2 |
| Bounded rate, oldest first, no copies or padding, stored duplicates released | 3.64 | 81.6 | 747; 2,803 | 1 |
| Also no new duplicates or repeats, and their queue entries removed | 3.26 | 84.5 | 512; 567 | 0 |
| Also at most one copy in the first 600 ms of media on a clean link | 3.18 | 85.9 | 517; 619 | 0 |
| The same, and recovery on access links whose first media was lost | 3.34 | 85.0 | 535; 767 | 0 |
| **The third row, except on trunks with 6% random loss or more** | 3.36 | 84.0 | 505; 567 | 0 |

Without that exception, stress seeds 1 to 150 missed 0.044% of audio, against 0.040% before and 0.036% with it.

The fourth and fifth rows are within the noise and could harm a failover onto a lossy link, so they are not kept. On seeds 1 to 4,
gains of 1.3, 1.6 and 2 missed 3.76%, 3.23% and 3.19%, and originals first missed 3.93%. Without the exemption for
recurring outages, four bursty hops delivered 99.18% of video2, below the 99.25% that their test expects.

Bad windows hardly changed (44.3% to 43.9%). Two causes remain. A trunk resends only when a probe is answered, 80 to
100 ms after the cut ends; a datagram from the peer would show the end 40 ms sooner. And the access links to standbys in
the other region cross the same policer: in the 250 ms after the cut, the copies of those from relays and of those from
callers each peaked at 12 to 13 Mbit/s.

## What remains

- Outages of 40 ms that cover 15% of four hops miss about 1.5% of audio. A sender that always had a copy in flight would
  miss about 1% (computed), so the rest needs a second path.
- The peers have 240 ms of slack and we have 190 ms, because we prove the deadline.

## The peer comparison with 100 calls

SRT per hop delivered under 1% of audio with 6 emulator workers, and 98.6% with 13 on the same busy machine: once the
emulator is late, its aggressive retransmission keeps it late. Its wire bytes then excluded it as the reference, which
would have flattered the ratio. So the emulator has a worker per 7 calls, and any invalid contender makes the result
invalid.

## The peer comparison on an idle machine

Commit ca5537a, real processes, `--max-calls 10 --duration-s 20`, the three scenarios at the same time, one run each. All
runs of four_hop_bursts and four_hop_single_call were valid, and docs/link.md has their audio figures. The ratios were
0.059 and 0; the busy machine had given 0.03 in bursts. four_hop_loss also gave 0, but its rows and their validity were
not retained. Video is where we lose: we missed 3.2% and 3.0% of video2, and libsrt per hop 1.5% and 0.3%.

After the changes above, the same comparison with 10 calls and 27 s on a busy machine gave a valid `four_hop_bursts` run
in which we missed 1.2% of video2 and libsrt per hop 1.9%. Both runs of `four_hop_loss` were invalid; we missed 18.7%
and 1.7% of video2 in them, and libsrt per hop 2.1% and 5.1%. A run of `four_hop_bursts` with 100 calls, with the
emulator 67 ms late at p99, missed 2% of audio and 61% of video2.

## The mechanisms of 0.3.0

| Situation | Repair |
|---|---|
| No loss | None. Audio with no round left and no [duplicate](../docs/routing.md) gets one copy if it is a small share of the link's bytes. |
| Audio | Copies or sliding-window parity inside later datagrams, as far as the link has room |
| Audio on a busy trunk with light loss | Parity over short blocks of datagrams |
| Audio with a short slack, severe loss or overflow | Up to 6 copies, in datagrams of their own if necessary |
| Audio with no round to spare, behind a trunk's bottleneck | Block parity in small datagrams, spread in time, since a full queue drops large datagrams and bursts |
| Video with short rounds to spare, and peer reports | Retransmission |
| Other video | Parity over blocks of up to 64 datagrams, interleaved under bursts. Copies if the link is too thin or the slack too short. |
| A suspect trunk whose peer is silent | Audio is sent once more just before it expires, because the end of a cut is known only a round trip later. |
| [TLS transport](../docs/tls.md) | Only control messages are retransmitted. |

Messages are split so that every datagram of a batch but the last is full, which makes the batch one GSO message. A split message is exposed
to loss twice, so under heavier loss messages stay whole, unless parity or several retransmissions cover them or the link is very fast.
