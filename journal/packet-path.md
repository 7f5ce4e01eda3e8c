# Rewriting the packet path

## Problem

Calls per core on `capacity.toml` had stayed at about 185. A relay spent 57% of its time in user space, and a prototype
(`experiments/data_plane`) with authentication, acknowledgements and retransmission cost half as much in total. Three local
patches had gained at most 2%. The prototype had also ruled out io_uring (1% to 4% more CPU), AF_XDP in copy mode (7% to 23% less,
without GSO), receive buffers as the retransmission store, and smaller keys.

The goal was twice the calls per core. **The rewrite reached 1.34 times.** [packet-path-floor.md](packet-path-floor.md) continues from there,
and reverses the decision that the log expires only by time.

## Results

Real processes on an idle 32-core AMD EPYC VM without AVX-512. The versions ran alternately, three times each. All runs were
valid. Cells are calls per core.

| Workload | bedd0f7 | Rewritten | Ratio of medians | Goal |
|---|---|---|---|---|
| `capacity.toml`, 10 s | 183, 191, 187 | 233, 251, 254 | 1.34 | 2 |
| `capacity.toml`, 30 s, 3 s of it under `perf` | 184, 199, 176 | 244, 260, 244 | 1.32 | 2 |
| `video`, one worker | 193, 184, 188 | 246, 257, 260 | 1.37 | |
| `audio_only` | 571, 588, 658 | 730, 765, 809 | 1.30 | 1.5 |
| `loss_15_percent` | 136, 147, 153 | 164, 197, 174 | 1.18 | 1.5 |
| `zipf_trunks` | 73, 70, 70 | 96, 81, 94 | 1.33 | 1.5 |
| `world.toml`, 10 s without faults | 43.6, 44.6, 46.2 | 50.9, 52.0, 50.0 | 1.14 | 1.5 |
| `transit`, million packets per CPU-second | 0.42, 0.36, 0.38 | 0.50, 0.51, 0.49 | 1.32 | 1 million |

Audio's median excess latency on `capacity.toml` fell from 3.2 to 2.8 ms. Memory per video caller rose from 103 to 236 KiB.

With the old controller on both paths, six scorecard families of 50 new seeds (simulated) had 22 breaches and 2.75% bad windows
before the rewrite, and 23 and 2.58% after it. `trunk_fall` was slightly worse, 0.40% against 0.54%, and `thin_access`
had 8 breaches against 6, with fewer bad windows.

## Against coturn

Real processes with `bench/forwarding/run.sh --seconds 6`, seeds 701 to 703, on idle 32-core AMD EPYC VMs. The contenders ran
alternately, and every run in the table was valid. Cells are calls per core, with the load of a relay's core. The loopback rows are of
a8cf976, without AVX-512. The veth rows are of 19daab5, on another VM.

| Path | Contender | Calls | Seed 701 | Seed 702 | Seed 703 | Median over coturn's |
|---|---|---|---|---|---|---|
| Two relays | Rewritten | 440 | 269.1 (0.82) | 289.0 (0.76) | 287.7 (0.76) | 2.98 |
| | bedd0f7 | 347 | 208.2 (0.71) at 294 calls | 214.3 (0.81) | 229.2 (0.76) | 2.22 |
| | coturn | 145 | 93.9 (0.77) | 99.2 (0.73) | 96.4 (0.75) | |
| One relay | Rewritten | 305 | 411.7 (0.74) | 485.8 (0.63) | 462.9 (0.66) | 2.33 |
| | bedd0f7 | 241 | 368.8 (0.65) | 320.1 (0.64) at 204 calls | 330.6 (0.73) | 1.66 |
| | coturn | 150 | 192.5 (0.78) | 206.1 (0.73) | 198.7 (0.75) | |
| `zipf_trunks` | Rewritten | 360 | 231.2 (0.78) | 232.5 (0.77) | 213.9 (0.84) | 2.58 |
| | coturn | 164 | 98.1 (0.84) | 89.7 (0.91) | 86.0 (0.95) | |
| Two relays, veth, 20 Mbit/s access | Rewritten | 330 | 221.3 (0.75) | 206.6 (0.80) | 217.5 (0.76) | 2.51 |
| | coturn | 145 | 87.2 (0.83) | 86.5 (0.84) | 83.4 (0.87) | |

- Two runs of bedd0f7 lost quality and were repeated with 15% fewer calls: the worst layer had 66.9% on time at 347 calls
  (249.6 per core), and 80.1% at 241 (342.6).
- Only `zipf_trunks` used the search. The rewrite gave 151, 200 and 238 calls per core at 60, 271 and 360 calls, and lost quality at 428
  (worst layer 31%). coturn gave 78, 91 and 99 at 60, 140 and 164. Both gain with load, so the other rows may understate both.
- coturn adds less latency: 1.7 ms at the median over two relays against 3.8 to 5.1 ms, and 3.3 against 5.4 ms on veth.
- **The first attempt on veth delivered nothing,** in 11 runs of the relay and 15 of coturn. The emulator had begun to bind its
  callers' sockets to the device `lo`, and no test runs `--veth`. The benchmark now renames that device in its own namespace.

## Repair after the rewrite and the new policies

At 19daab5, against the figures that `docs/link.md` had before.

| Figure | Before | After |
|---|---|---|
| `missed_audio_ratio`; real, one run per contender and scenario, all 27 valid at the first attempt | 0.014 | 0.015 |
| Missed video2 in `four_hop_bursts`, real | 1.34% | 1.01% |
| Wire bytes per payload byte in `four_hop_loss`, simulated, 6 seeds | 1.41 | 1.43 |
| video2 on time for `mobile_access`'s group `shaky`, simulated, seeds 11 to 13 | 99.09% to 99.91%, which was out of date: bedd0f7 gives 93.39%, 98.55%, 97.97% | 98.02%, 98.09%, 97.99% |
| Missed audio on four hops with 40 ms outages, simulated, 12 calls, seeds 11 to 13; bedd0f7 run again | 1.35%, 1.56%, 1.61% | 1.37%, 1.65%, 2.06% |
| `bench/link`, ns per message on a trunk with 100 calls, one run | 380 | 771 |

The last row compares two machines. Side by side on a shared one, 22f8300, which documented 380, took 589, 407 and 390 ns, and 19daab5 took 413, 547 and
496 (514, 732 and 755 in three concurrent runs). On an access link they took 672, 428 and 551 against 727, 704 and 660. The ranges
overlap, so a regression is neither established nor excluded.

In the plot of mechanisms, video2 at 30% loss varies widely between single runs of similar settings: on four hops the default missed 22.9%,
one path 2.6% and two paths 0.08%.

## Each change's own gain

"Shared" marks 8-core VMs on busy hosts, where one configuration varies by 20%. Those figures are indications only.

| Change | Gain | Measured |
|---|---|---|
| All but the batching of video | 187 to 218 calls per core | `capacity.toml`, three runs each |
| Video leaves with the next audio packet, and a frame at once | 218 to 251 | The same. Messages per caller-second fell from 248 received and 98 sent to 190 and 71. On one worker it gained only 247 to 257. |
| A message log in place of per-message records, with a tree of timers | 13% to 19% of the CPU; the link alone, in the cache, 937 to 433 ns per message | Shared; one run of each kind |
| Prefetching the receivers of a trunk datagram, queue nodes taken in order, and a trunk batch in every pass | 8% and 11% | Shared, two pairs; not separated |
| No repair plan for a message with ample slack | From 5% of the samples to 0.6% | `perf` |
| No optional results or bit fields between the stores into the log | From 3.6% of the samples to 2.4% | `perf` |
| Policy on an interval, with feedback summed while it reports nothing new | All policy is now 2.5% of the samples, against 6.6% | `perf`; the controllers and the planning changed too |
| One lane per trunk, in place of four | 187 to 212 calls per core, for 0.8 ms more over two relays | Eight trunks, four workers, 400 audio calls, three runs each |
| Shorter framing | 41 to 30 bytes per audio datagram on an access link | A unit test |

## Where the time goes

µs per caller-second with 260 video callers on one worker, on a shared VM with AVX-512. Rows apply `perf` shares to the measured
total. The prototype had 300 callers, and ran on another machine.

| Part | Rewritten | Prototype |
|---|---|---|
| Kernel: 196 messages received and 72 sent (prototype: 194 and 63) | 900 | 780 |
| Cipher, with its wrappers | 200 | 180 |
| Routing, policing, header compression and sessions | 160 | |
| Copies: reassembly, log, datagram | 90 | |
| Packing | 90 | |
| Queue and log | 70 | |
| Parsing and reassembly | 60 | |
| Acknowledgements and loss detection | 55 | |
| Timers and polling | 55 | |
| Prefetching | 45 | |
| Socket batches | 35 | |
| Those nine together | 660 | 180 |
| Rate and repair policy | 50 | none; estimated at 200 |
| Total | 1,800 | 1,140 |

User space takes 900 µs there and 1,080 µs on the machine without AVX-512, against a goal of 600. Twice the calls per core would be
1,335 µs on the latter, where the kernel and the cipher alone take 1,300. No function of the relay has much over 3% of the samples. A
caller's state is 5.7 KB with its keys, not the prototype's 256 bytes plus keys: the decision, the estimators, the MTU search and
header compression have no counterpart there. Making that state smaller is the largest step that was not tried.

## Decisions

- **The log expires by time.** Freeing on acknowledgement would halve the memory, but needs work per message on each
  acknowledgement. A full log refuses messages rather than overwrite them, so that a stored message is valid until its deadline.
- **One path, through the log.** The prototype packs from the receive buffer and writes the log with non-temporal stores. That needs
  a second path for paced and deferred messages. To bound its gain, the log was cut to seven segments, which stay in the cache.
  The share of copies fell by about one point, and the total by 4%, 5%, 5% and 13%, of which part is the retransmissions that such a log
  cannot make. It was not built.
- **Lanes that are no longer needed stay open,** at about 120 µs a second each, so that a varying load causes no handshakes.
- **Standbys keep their heartbeat of 1 s.** Doubling it would save an estimated 1.5%.

## What batching video costs

- Video waits 10 ms on average, and at most 25 ms, at the SDK.
- Audio never waits for video, but shares a full datagram with it. With both access links capped, its median excess latency rose
  from 1.8 to 4.8 ms at 5 Mbit/s, and from 0.8 to 1.3 ms at 20 Mbit/s (simulated, against bedd0f7). A datagram of its own would cost
  the egress a second kernel message, which is most of the gain.
- After a fall to 0.7 Mbit/s behind a 400 ms queue, bad windows at first rose from 4.6% to 10.8% (simulated, 12 seeds). The policy of an
  unconstrained link learned of overdue feedback up to 100 ms late. Updating it at once gives 6.7% (16 seeds). A separate audio
  datagram (8.0%), a tighter in-flight bound (10.6%) and a smaller tolerance for summed feedback (7.2%) did not help.

## What failed

- **Link-time optimization with `-O3`:** no change in the relay's share of the samples, in four runs.
- **Passes of 2 ms:** 251 to 259 calls per core, for 1.2 ms more latency over two relays.
- **A free list of queue nodes** was meant to stay in the cache. It scattered, and was the relay's hottest line.
- **Trunks skipped passes,** because a pass interval and a batch delay of 1 ms each rarely line up. A relay process now shortens the
  batch delay by half a pass.
- **A policy's false alarm cost about 10% of the CPU.** Two random losses in one frame made the access policy pace frames for 20 s, which
  raised the messages sent from 72 to 88. It now needs three, or a queue.
- **Huge pages make the log's growth expensive on a VM:** first touches took 6% of a transit relay's samples while its calls started.
- **Two tests of the old controller passed by chance,** and any change of sizes flipped them. `IsNotLoweredByRecurringStalls` failed on
  7 of 16 seeds at bedd0f7. Two fixes of that controller changed little, so the rewrite waited for its replacement.
- A caller at 15% loss left a healthy relay in 21 of 100 runs of 30 s. Requiring more lost probes on sparse links changed nothing.
  The cause was that a probe which waited for audio was dropped. Riding on that audio, it is 5 of 100.
