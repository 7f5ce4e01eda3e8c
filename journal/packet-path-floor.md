# How far the packet path can go on sockets

## Problem

[The rewrite](packet-path.md) reached 1.34 times the calls per core of bedd0f7, against a goal of 2, and raised the memory per
video caller from 103 to 236 KiB. The untried steps were smaller state, staged batches, fewer kernel messages and a cheaper cipher.

Apart from the results, figures are from real processes on 8-core AMD EPYC VMs with AVX-512 on busy hosts, unless marked. "Video" is 200 callers on one
worker, "audio" 600 without video, and "light" 39 relays with the calls per relay of `world.toml`.

## Results

**The goal is still missed: 1.39 times.** Real processes on an idle 32-core VM without AVX-512, bedd0f7 and edf8c61 alternately, seeds 811 to 813.
All runs were valid. Cells are calls per core. The later commit also has new rate policies and routing.

| Workload | bedd0f7 | edf8c61 | Ratio of medians | After the rewrite | Goal |
|---|---|---|---|---|---|
| `capacity.toml`, 10 s | 173, 170, 174 | 240, 239, 250 | 1.39 | 1.34 | 2 |
| `video` | 204, 228, 229 | 236, 302, 273 | 1.20 | 1.37 | |
| `audio_only` | 619, 676, 684 | 762, 860, 819 | 1.21 | 1.30 | 1.5 |
| `loss_15_percent` | 154, 142, 144 | 209, 205, 227 | 1.45 | 1.18 | 1.5 |
| `zipf_trunks` | 70, 68, 75 | 105, 97, 101 | 1.44 | 1.33 | 1.5 |
| `world.toml`, 10 s without faults | 44.6, 47.5, 47.3 | 51.9, 62.2, 59.7 | 1.26 | 1.14 | 1.5 |
| `transit`, million packets per CPU-second | 0.44 (lost quality), 0.44, 0.43 | 0.55, 0.49, 0.51 | 1.16 | 1.32 | 1 million |

- The earlier ratios are from another VM, and three of them were higher. So these runs establish a gain only under loss, and in memory.
  The side-by-side runs below give about 10% for video, and little for audio.
- On `capacity.toml`, video2 was 99.96% to 99.97% on time, against 100% with bedd0f7. The cause was not traced.
- Against coturn, at e9e08e7 with the search: 3.01 on two relays, 2.04 on one and 2.50 on veth, after 2.98, 2.33 and 2.51. coturn now ran with up to 18% more calls.
  Final runs that lost quality and were repeated with fewer calls: ours with 533 calls on two relays (worst layer 43%), 340 on one (47%) and 389 on veth (87%), and
  coturn's with 202 (89%).
- Scaling to 8 workers was 90% and 78% in two valid runs. A third was invalid and lost quality.
- `callers_10000` was valid with all audio on time in three runs. In one, the relay counted only 9,564 primary callers at the last sample.

## Measuring changes of 1%

Alternating runs differ by 10% and more there. Two methods were precise enough:

- **Side by side.** The two relays of one run use the two builds, and swap cores every 100 ms. A build against itself gave 1.029 and 0.993.
- **Factorial.** Each candidate is behind one bit, and the worker draws all bits again every 20 ms. A regression of CPU time per byte on the bits
  gives twenty gains from 40 s, with a standard error of 0.3%. In the light mesh all relays derive the bits from the clock, every
  200 ms, and the error is 0.8%.

## What the machine costs

| Microbenchmark | Result |
|---|---|
| A dependent load over 512 KiB; over 4 MiB | 13 ns; 208 ns. The shared L3 cache is of no use. |
| The same over 64 KiB and 512 KiB, after a sleep of 0.5 ms | 81 and 221 ns. **Each pass starts with a cold cache.** |
| One sleep | 25 µs of CPU |
| 16 objects of 60 cache lines, per object: read in a dependent order; after prefetch instructions; after plain loads | 7.4; 1.6; 0.66 µs. The CPU seems to drop prefetch instructions in a burst. |
| AES-GCM of 1,453 and of 140 bytes, in the cache | 182 and 61 ns; 515 and 84 ns without AVX-512 |

## Where each microsecond goes

Per video caller-second. The prototype, bedd0f7 and the product ran alternately on one VM at the same load, three times each:
1,211 to 1,300, 2,741 to 2,875 and 1,933 to 2,000 µs. Rows apply `perf` shares to the medians. The last two columns are shares.

| Part | Product | Prototype | Audio only, % | Transit, % |
|---|---|---|---|---|
| Kernel: 193 messages received and 64 sent (prototype: 193 and 62) | 885 | 835 | 57 | 35 |
| Cipher, with its wrappers; 120 if all were in the cache | 200 | 190 | 4 | 13 |
| Routing, policing, header compression and sessions | 225 | | 8 | 13 |
| Loading each caller's state into the cache | 110 | | 10 | 2 |
| Copies: reassembly, log, datagram | 105 | | 1 | 7 |
| Packing | 95 | | 3 | 6 |
| Acknowledgements and loss detection | 85 | | 4 | 5 |
| Parsing and reassembly | 75 | | 2 | 6 |
| Socket batches and clocks | 55 | | 1 | 3 |
| Queue and log | 45 | | 1 | 4 |
| Timers and polling | 45 | | 6 | 1 |
| Those nine together | 840 | 210 | 36 | 47 |
| Rate and repair policy | 55 | none | 3 | 4 |
| Total | 1,980 | 1,235 | | |

Twice bedd0f7 is 1,430 µs. The kernel and the cipher take 1,085, which leaves 345 for what now takes 895. The prototype fits
because it has no routes, header compression, estimators, MTU search or repair beyond retransmission. The product's part is about
4,000 instructions per packet (callgrind, in the simulator), and no function has over an eighth of them.

A transit packet may take 1 µs. The kernel and the cipher alone take half of what it costs now.

## Each change's own gain

| Change | CPU | Method |
|---|---|---|
| A link inside its connection, prefetching in stages, a timer tree with a cache line per node, one size of pooled buffer, and queue nodes from a small window | Video -5.3%, -3.1%; audio +1.1%, -1.6% | Side by side, together |
| Of the prefetching: connections of a receive batch | Video -2.8%, audio -6.7% | Factorial, against none |
| Their keys and sent records | -1.2%, -2.0% | The same, with the row above on for half of the time |
| The receivers of a trunk datagram | -0.8%, -2.7% | Factorial |
| The log ahead of its end | -2.9%, -0.6% | Factorial |
| The send buffer ahead of its end | -1.2%, 0 | Factorial |
| Timer nodes; the sending key; the policy before an update | -0.5%, -0.7%; -0.3%, -0.6%; +0.2%, -0.7% | Factorial |
| 16 messages per `recvmmsg` instead of 64 | -0.6%, -0.8%, and 16 KiB less per caller | Factorial |
| **The log reuses acknowledged segments** | Video +1.0%, +1.7%; from 237 to 93 KiB per caller | Side by side |
| **Video with ample slack is split under loss** | At 15% loss -16%, -14%, with 96 messages sent instead of 203 | Side by side, where the other relay also received fewer |
| Late video waits for the next audio packet from a load of 0.15, not 0.6 | Video -2.4%, -1.0%; 15% loss -6.6%, -3.1%; uplinks of 20 Mbit/s -8.7%, -9.1% | Side by side |
| Passes up to 1.7 times as far apart at low load | Light -6.9%; video -2.7% for 0.3 ms more | Factorial |

Eight scorecard families of 40 new seeds had 3 breaches and 1.07% bad windows before the changes to the log and to splitting, and 2 and 1.02% after.
Deferring video at every load changed five families from 1.40% to 1.43%, with one breach each (all simulated).

Deferral is a trade. Behind an uplink that serializes it, the tail of a frame misses its own audio packet and waits nearly 20 ms for the next.
Relays are sized for half of their CPU, where the old threshold never applied.

## What failed

| Attempt | Result |
|---|---|
| Link-time optimization | -1.6%, -1.0%, -1.9%, +0.3%. It would slow every test program's link. |
| Profile-guided optimization | -2.9%, -3.0%. A default build cannot have it without building twice. With link-time optimization too, GCC 12 had not finished after three minutes. |
| Fewer instructions: queue nodes by pointer, one lookup per append, more inlining, no `memcmp` | 5% fewer instructions, and 0 to 1.8% *more* CPU in four runs. Reverted. |
| Loading the 105 KB of hot code after each sleep | -1% with prefetch instructions, which is within the noise, and +1.5% with loads |
| Loading the worker's own tables after each sleep | Video -0.6%, but 5.9% of a lightly loaded relay's samples. |
| Writing messages to a few segments that stay in the cache, and moving them to the log with non-temporal stores | +3.2%. This is the gain that packing straight from the receive buffer would have to come from, so that was not built. |
| Decrypting into one aligned buffer; `rep movsb` into the log; one clock read instead of three | -0.4%; -0.1%; +0.2% |
| Flushing the send batch at 16 KiB | +0.9% once its buffer is prefetched |
| Splitting by slack on thin links too | One call at 18% loss missed 56 of 100,000 video packets, where a test allows 50. It now needs 10 Mbit/s. |
| Audio in a datagram of its own until the MTU is confirmed | The same loss after a failover on a path with an MTU of 1,280 (simulated) |
| In the light mesh: no trunk batch delay, no wait for a frame, deferral at every load, immediate acknowledgement of heartbeats, slack on routing timers | Each within 1%. Such a relay runs 660 passes a second, each with cold code. |

## Measured or estimated, and not built

| Idea | Gain | Why not |
|---|---|---|
| A hop authenticates payloads without encrypting them | 134 instead of 182 ns per datagram, so 1.5%; 4% without AVX-512 (extrapolated) | GHASH, not AES, is most of the cost. A payload would be recognizable on every hop. |
| No kernel timestamps | 1.6% | Delay estimates and the load meter need them. |
| Acknowledgements and control messages always wait for audio | 1.2% | A gap would be reported 10 ms later, and a clock reply would widen the caller's bound. |
| A connected socket per caller | Route lookups are 1.7% of the samples | One system call per caller instead of one per batch. |
| 256 bytes of hot state | At most 4% for video (estimated from the table; the keys remain) | Every estimator and timer of a link is read on each acknowledgement. |
| One message per frame and layer | About 5% (estimated) | One lost fragment would cost three packets. |
| GRO for a caller's frame | | The socket has it on. An access link delivers datagrams too far apart for it. |

## Link rules, each removed in turn

Simulated. 72 chains of one to four hops with 15% or 28% loss. Cells are missed audio % / missed video0 % / wire bytes per payload byte.

| Removed | Independent loss | Bursts of 10 ms | Bursts of 40 ms | Decision |
|---|---|---|---|---|
| Nothing | 0.013 / 0.34 / 2.13 | 0.003 / 2.47 / 2.37 | 1.04 / 8.29 / 2.60 | |
| Repeats of a gap's report | 0.003 / 0.33 / 2.12 | 0.011 / 2.59 / 2.37 | 1.17 / 10.39 / 2.62 | Kept |
| Immediate acknowledgement of audio under outages | 0.013 / 0.32 / 2.13 | 0.008 / 2.42 / 2.35 | 1.14 / 8.86 / 2.59 | Kept |
| The estimate of severe loss | 0.013 / 0.37 / 2.13 | 0.004 / 2.79 / 2.38 | 1.13 / 9.19 / 2.62 | Kept |
| The age limit of acknowledged ranges | 0.013 / 0.32 / 2.14 | 0.003 / 2.34 / 2.37 | 1.05 / 8.48 / 2.61 | Kept: it shortens each audio datagram |
| Immediate acknowledgement of a block's last parity | 0.007 / 0.31 / 2.13 | 0.002 / 2.50 / 2.37 | 1.04 / 8.30 / 2.60 | No effect here. Kept, since busy trunks were not tested. |

Three scorecard families of 60 seeds had 0.41% bad windows, 0.40% without paced acknowledgements behind a policer, and 0.39% without the bound on
queued copies of audio. Without all three of these rules, 600 new scenarios had 7 breaches instead of 6 and the same 0.96%, so they stay.
