# Calls per relay core

## Problem

The goal is 4 times coturn's calls per core on a two-relay path, with authentication and repair on. The first version
that carried calls managed 138 to 140, against 76 for coturn and 302 for a bare loop at the same 220 calls. So the goal
was about equal to a loop that does nothing but kernel messages.

All figures are from real processes on a 32-core virtual machine that other work kept at a load average of 20 to 120,
except under "The comparison on an idle machine".
The machine has no performance counters.

## Measuring on a noisy machine

Two runs of one binary differed by up to 25%, more than any single change. What worked: run the old binary as one relay
and the new one as the other relay of the same run, pin both to one core, compare their CPU time per caller, and swap
sides for a second run. The same binary against itself then differs by 0.1% and 1.3%. Without pinning, one change read
as -15% and +5%. `perf record` itself adds 18% here.

## Where the time went

Per caller-second at the start: 3,570 µs for 540 packets, half of them received from the caller and half sent to it.

| Part | Share | Notes |
|---|---|---|
| `sendmmsg` | 29% | 88 messages: 50 audio, 30 video frames with GSO, the trunk and repair. Nearly half is loopback delivery to the emulator. |
| `recvmmsg` | 12% | About 250 messages, because an access network delivers one datagram at a time. |
| AES-GCM | 7% | Each byte is opened once and sealed once. |
| Copies | 6% | Reassembly, the retransmission store and packing. |
| Our own code | 43% | Flat: no function over 3%. The top entries were trivial accessors such as `Link::is_suspect`, so they were cache misses. |

The expectation had been that kernel messages dominate. They were already near their minimum; the rest was per-caller
state that had left the cache between two packets of a caller, 10 to 20 ms apart.

## Each change by itself

CPU per call, in two runs with the sides swapped, at 80 to 110 calls.

| Change | Gain | Kept |
|---|---|---|
| Batch for 1 ms instead of waking per datagram (in the baseline; [worker_loop.md](worker_loop.md)) | -26%, -20% | yes |
| intel-ipsec-mb instead of OpenSSL (in the baseline; `WOVENLINE_IPSEC_MB`) | -20%, -21% | yes |
| Prefetch a connection's state at its first use in a pass (not pinned) | -7.1%, -8.6% | yes |
| Free lists outside the pool's blocks, and prefetch of the next block (not pinned) | -2.6%, -4.0% | yes |
| Video waits for the caller's next audio packet: 25 fewer messages per caller-second | -3.8%, -5.3% | above 60% load (`video_deferral_cpu_load`) |
| Move an early timer without loading the link | -2.1%, -1.3%, 0.0% | yes; within the noise |
| Huge pages under the worker's heap | -4.0%, -2.3% | yes |
| The same for the whole process, through `GLIBC_TUNABLES` with one arena | -5.1%, -4.8% | no: it needs the environment, and workers would share an arena |
| `glibc.malloc.hugetlb=1` alone | 0.0%, -1.1% | no |
| Link-time optimization | +0.3%, +1.7% | no |

The changes after the baseline multiply to about -19%. The first huge page test read as "no gain", and nearly ended that
line; the gain appeared only with a larger `M_TOP_PAD`, confirmed by `AnonHugePages` in `smaps_rollup`.

A mistake outside the hot path: `cli/command.cc` was compiled with `-O0` to save build time, and the linker then chose
its unoptimized copies of shared templates for the whole binary.

## One worker per trunk, or a lane per worker

Three workers and 110 calls, the two clusters running at the same time. One lane cost 3,580, 3,980 and 4,030 µs per
caller-second, and three lanes 3,720, 4,140 and 4,520 (the lab ran late in the last two pairs). One lane fills its
batches better, 97 against 111 messages, but two thirds of the packets wait for another worker's next pass: 3.6 against
2.6 ms at the median. It also limits a trunk to one core. The default stays at a lane per worker; `lanes_per_trunk`
selects.

## Being fair to coturn

The first comparison ran coturn with `--relay-threads=0`, on the guess that one thread is cheapest. With one relay thread
it carried 68, 73 and 72 calls per core against 64, 67 and 70, so the comparison now uses that.

The first search for the highest load also halved the number of calls after an invalid run. On a busy machine it
took coturn down to one call, where wake-ups dominate, which would have inflated our ratio. It now stays at 30 or more.

## The comparison on an idle machine

Commit 2b1ecfb, real processes, 32-core AMD EPYC VM, Linux 6.18, `--seconds 6`, seeds 2 to 4, contenders alternating.
Every run below was valid. Cells are calls per core, with the number of calls in parentheses.

| Path | Contender | Seed 2 | Seed 3 | Seed 4 | Lost quality, so repeated with fewer calls |
|---|---|---|---|---|---|
| Two relays | Wovenline | 208.7 (347) | 226.9 (347) | 237.3 (347) | |
| | coturn | 93.9 (162) | 95.3 (137) | 96.1 (137) | 99.9 (162), worst layer 92.1% of a possible 97.0% |
| | Bare loop | 393.0 (546) | 385.1 (546) | 385.0 (546) | 368.2 (643), 96.1% |
| One relay | Wovenline | 346.9 (241) | 319.4 (241) | 333.0 (241) | 342.7 (284), 86.4% at a mean load of 0.83 |
| | coturn | 200.6 (151) | 198.5 (151) | 190.9 (151) | |
| | Bare loop | 500.6 (362) | 494.1 (362) | 485.1 (362) | |

The ratios of the medians are 2.38 and 1.68; our worst run over coturn's best gives 2.17 and 1.59. The busy machine had
cost coturn more than us: it read 64 to 82 there.

Against the `baseline` commit, on two relays, alternating, with all layers 100% on time in every run:

| Calls | Baseline | Commit 2b1ecfb | Gain of the median |
|---|---|---|---|
| 150 | 208.8, 183.6, 183.6 | 208.2, 195.9, 207.9 | 13% |
| 250 | 206.4, 191.6, 202.2 | 228.9, 204.9, 207.4 | 3% |

The ranges overlap, so three runs do not establish a total gain, and it is below the 19% less CPU that the single
changes multiply to. Two untested explanations: most of the changes avoid cache misses, which a busy machine makes more
frequent, and the repair and congestion code added since the baseline has its own cost.

The workloads in docs/performance.md without an asterisk are from commit e6457a7, one valid run each, with no violations.
Their 8 s include the 3 s in which the calls start, as the comparison's 6 s include 1 s, so Wovenline's CPU time includes
its handshakes. On the busy machine the same workloads had given 175 and 204 calls per core for video, 172 for transit, and
at twice the capacity 160 refusals and 17% of video0. `callers_10000` was invalid: it admitted all 5,000 calls in 192 MiB,
but only 57% of audio was on time, with the relay's 12 workers about 60% loaded. Whether the lab or the relay caused that is
not known.

## Faults in the measurement

- **The comparison was biased against us.** The report divides the seconds in which calls sent by the relays' CPU time for
  the whole run, and senders stop 1.5 s early. The peers were measured only while they sent. In one run of 8 s with 250 calls
  the report gave 193 calls per core, and the relays' CPU clocks over the steady 5.5 s gave 205. The comparison now samples
  every contender while it sends, and keeps the report's figure beside that. The explanation above, that the measured time
  includes the handshakes, was wrong: the ramp is in the warm-up.
- **Transit was a difference of two runs,** two relays against three, at a load at which wake-ups matter: 0.27 million packets
  per CPU-second. The transit relay's own CPU clock and counter give 0.38 million at 400 calls under `perf`, and 0.53 million
  at 500 calls. In both it was also the callers' second standby, so the workload now gives each side three regions.
- **Latency included the emulator,** three crossings of it. `run --bypass-emulator` leaves the relay and the two SDKs: 1.4 ms
  at p50 and 3.5 ms at p99.
- **10,000 callers did not fit the machine.** The load generator takes 13 cores and the relay 6.6, and the emulator would
  carry a million datagrams a second. Without the emulator, the run needs 20 cores. It was still invalid at a load average
  of 50 (load generator 57 and 72 ms late at p99).
- **Scaling mixed the relay with the lab,** whose threads grow with the calls and share caches with the workers. The workload now
  has a control: as many separate one-worker relays under the same total load.
- **`nice` did nothing** against other shells' work, because the kernel's autogroups weigh sessions, not processes. A run in
  its own session with a lower value in `/proc/self/autogroup` was valid at a load average of 60. Nothing helps against steal time.
- **A relay that sheds looks efficient:** 406 calls per core with 5% of video2. Each workload now reports `keeps_quality`.

## A second profile

`perf record -g` on one relay, Linux 7.3, a busy machine. The shares are applied to 4,880 µs per call-second, from a valid
run without `perf` at 250 calls (coturn: about 10,300; bare loop: 2,560), and to 2.6 µs per transit packet under `perf`.

| Part | Two relays, µs per call-second | One relay, share | Transit, ns per packet | What would reduce it (untried) |
|---|---|---|---|---|
| Kernel send, half of it loopback delivery | 1,210 | 35% | 410 | 82 messages per caller-second at 7.3 µs; audio alone needs 50. Defer video at every load. |
| Kernel receive | 710 | 15% | 170 | 250 messages at 1.4 µs. Fewer only if the SDK packs a frame's layers together. |
| Sleeping and other kernel work | 90 | 3% | 100 | |
| AES-GCM | 440 | 7% | 360 | At its roofline. |
| Copies and the buffer pool | 470 | 5% | 530 | Stores that bypass the cache, or an earlier prefetch, for the retransmission store. |
| Send queue and packer | 580 | 9% | 340 | A path for whole messages without a fragment record. |
| Link timeouts, connection table, congestion control | 680 | 14% | 260 | Cache misses: prefetch one datagram ahead, and cache the link's timeout. |
| Relay logic, repair policy, acknowledgements, loss detection | 690 | 13% | 460 | Reuse one packet's decisions for the rest of its frame. |

The kernel and the cipher alone take 2,450 µs of the 2,580 that 4 times coturn allows. The changes in the last column might
reach 3,500 µs, or 2.9 times; that is an estimate.

## What remains

[packet-path.md](packet-path.md) supersedes this section: the bare loop is no roofline.

Both goals are missed. In µs of relay CPU per call-second, from the medians above:

| | Two relays | One relay |
|---|---|---|
| coturn | 10,490 | 5,040 |
| Wovenline | 4,410 | 3,000 |
| The goal | 2,620 | 2,520 |
| The bare loop (roofline) | 2,600 | 2,020 |

On two relays the goal equals the roofline, so with sockets it leaves 20 µs for ciphers, acknowledgements and repair. On
one relay it leaves 500 µs, and we use 980. The next table applies the profile's shares, taken on the busy machine, to the
4,410 µs, so it is an estimate. A call passes 1,080 packets a second through its two relays.

| Part | Share | µs per call-second | µs per packet and relay |
|---|---|---|---|
| Kernel | 45% | 1,980 | 1.83 |
| AES-GCM | 8% | 350 | 0.32 |
| Writing to the retransmission store, whose memory is a round trip old and out of the cache | 9% | 400 | 0.37 |
| The link's bookkeeping and the rest, spread over dozens of functions | 38% | 1,680 | 1.56 |
| Total | | 4,410 | 4.08 |
| The bare loop, kernel and user space | | 2,600 | 2.41 |

Removing all of the bookkeeping would give 2,730 µs, or 3.8 times coturn. Transit is bound by the same per-byte costs:
0.27 million packets per CPU-second (540 packets in the 2,000 µs that a third relay adds; the busy machine had suggested
0.4), against a goal of 1.

Not built: AF_XDP. It needs privileges, so it could not be the default, and it would replace `sendmmsg` and `recvmmsg`
only. The next step for the default path is to keep sealed datagrams, not messages, in the retransmission store, which
would save one copy, and to prefetch one datagram ahead in a batch.

## Other workloads on 0.2.1

These medians of three runs are from release 0.2.1.

| Workload | Calls | µs per caller-second | Kernel messages per caller-second, received / sent | KiB per caller |
|---|---|---|---|---|
| `video` | 200 | 1,820 | 174 / 64 | 77 |
| `audio_only` | 600 | 610 | 54 / 56 | 21 |
| `loss_15_percent` on the trunk | 150 | 2,350 | 192 / 90 | 116 |
| `zipf_trunks`, from one relay to 46 | 120 | 2,460 | 223 / 109 | 86 |

| Workload | Result | Goal |
|---|---|---|
| `transit` | 0.51 million packets per CPU-second | 1 million, missed |
| `scaling`, two valid runs | 78% and 90% of linear on 8 workers | 85% |
| `latency_one_relay`, one run at 66% load | 1.2 ms at p50 and 2.4 ms at p99, both SDKs included | 1 ms and 5 ms for the relay alone |
| `idle`, one run | 0.4% of a core and 16 MiB | |
| `gateway`, with one three-layer call | 2% of a core and 16 MiB | |
