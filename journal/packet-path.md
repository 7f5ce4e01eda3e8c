# Rewriting the packet path

## Problem

Calls per core on `capacity.toml` had stayed at about 185. A relay spent 57% of its time in user space, and a prototype
(`experiments/data_plane`) with authentication, acknowledgements and retransmission cost half as much in total. Three local
patches had gained at most 2%. The prototype had also ruled out io_uring (1% to 4% more CPU), AF_XDP in copy mode (7% to 23% less,
without GSO), receive buffers as the retransmission store, and smaller keys.

The goal was twice the calls per core. **The rewrite reached 1.34 times.**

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
