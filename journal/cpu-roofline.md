# Whether a video caller can cost 0.65 of cb43185

## The problem

[After wire version 3](cpu-after-wire-3.md) a video caller cost 1.25 times cb43185, against a goal of 0.65. **The goal is missed, and most of the regression remains.**

Figures are from real processes on eight cores of a Zen 3 VM whose other 24 were saturated, unless marked. There cb43185 takes 2,300 to 2,600 µs per caller-second, against 1,757 when idle.

| Side by side with cb43185, at about 25% load | CPU ratio | Messages sent per caller-second |
|---|---|---|
| 100 video callers, dde88e2b | 1.18, 1.14, 1.18 | 80 against 66 |
| 250 audio callers, 670ef028, one invalid run | 1.28 | 61 against 56 |

Both builds have the trunk's header contexts and the cheaper redundancy of audio, whose own gains were not separated.

## The roofline

`perf` shares of one side-by-side run, which was invalid because other processes ran on its cores.

| Part | cb43185, % | 72c126b7, % |
|---|---|---|
| Kernel | 42 | 37 |
| Cipher | 14 | 11 |
| libc, mostly copies | 6 | 4 |
| Own code and ISA-L | 38 | 46 |

The first three rows are 0.62 of cb43185. The MTU fixes the 176 received datagrams, and audio's 50 packets a second bound the sent messages.
So with sockets, this cipher and these passes, 0.65 leaves almost nothing for the protocol. The own code is flat: no function has over 2.2% of the samples.

## Each change's own gain

Factorial, as in [packet-path-floor.md](packet-path-floor.md), at 40% load. The code is `experiments/pass_factorial.patch`. The standard errors are 0.3% and 0.5%.
Four bits without code gave up to 0.6% and 1.2%, so smaller effects are not established.

| Change | 150 video callers | 400 audio callers | Kept |
|---|---|---|---|
| **Passes twice as far apart** | **-9.1%** | **-11.0%** | It is `receive_batch_delay_ms`, and costs latency |
| No zeroing of 650 bytes of audio sources per datagram | -1.2% | -0.6% | Yes |
| Pooled blocks of 200 bytes for audio's symbols | 0.0% | -1.0% | Yes, for an eighth of their memory |
| Sweep the parity decoders every 100 ms | -0.2% | +0.5% | No |
| No `getsockopt` after a full receive batch | -0.4% | -1.6% | No; it classifies drops |
| Prefetch the decoder; the encoder's symbols | +0.8%; -0.4% | +0.3%; +0.1% | No |
| Prefetch the list of deliveries; the policy | +0.3%; +0.5% | -0.2%; -1.2% | No |
| Prefetch all links' messages before the first flush | +0.7% | +1.1% | No |
| Prefetch only 448 bytes of a key | +0.2% | -1.4% | No |
| `sendmmsg` after about four messages | +1.5% | -0.8% | No |

The wrong guess was that a sample on a cache miss is a cost that can be removed. The decoders' sweep had 0.9 to 1.5% of the samples, and removing it gained nothing.

Over TLS, skipping the empty `SSL_read` and the clearing of an empty error queue left OpenSSL at 27% of the samples. That is `experiments/tls_fewer_calls.patch`.

## Where the extra messages come from

Flushes per link-second at 2d6f5e2e, simulated with `capacity.toml`'s links. A simulated relay without load defers no video.

| A flush starts with | SDK | Relay |
|---|---|---|
| Audio | 53, of which the window cuts 29 short | 53, and 13 |
| Video that the window had held | 23 | 14 |
| New video without audio | 0 | 18 |
| An acknowledgement, control, a copy or a retransmission | 9 | 10 |

The window splits nearly every frame on an uplink without any limit, and the egress then sends the parts apart. Letting held video wait for the next audio packet would leave about 60 messages, for an estimated 10% of the CPU.

## Not built

| Idea | Estimated gain | Why not |
|---|---|---|
| AES-GCM with 256-bit VAES | 6% on Zen 3, none with AVX-512 | intel-ipsec-mb 1.3 uses 128 bits there, and the project writes no cipher. |
| `AF_PACKET` for sending | 6% | It bypasses the firewall, and needs measuring on a real card. |
| A receive ring | Part of the 15% in `recvmmsg` | On loopback it moves the copy into the sender's softirq, which would pass for a gain. |

## The rated load

No run of over 1,240 video callers could start: a leaf with several threads steered by wire version 0, and the benchmark's test had one thread per leaf.
These are single valid runs of 4 s on two workers, before the trunk's header contexts.

| Callers | Load, % | µs per caller-second | Added p50; p99, ms | Busiest worker | Worst layer on time, % |
|---|---|---|---|---|---|
| 360 with video | 55 | 3,055 | 1.0; 2.4 | 1.01 | 100.0 |
| 640 | 84 | 2,623 | 2.3; 5.5 | 1.02 | 100 |
| 780 | 93 | 2,380 | 4.3; 15.3 | 1.02 | 81 |
| 1,000 with audio over TLS | 89 | 1,793 | 7.9; 35.5 | 1.05 | 100 |

## On an idle machine

Real processes on 32 cores, in µs per caller-second by `workloads.py`. Runs alternate, and all were valid. The host withheld CPU during the later ones of the second series.

| Workload | First build | Second build |
|---|---|---|
| `video`: cb43185, then 72c126b7 | 1,886, 1,874, 1,929 | 2,353, 2,166, 2,548 |
| `video`: 72c126b7, then 670ef028 | 2,254, 2,649, 2,610 | 2,273, 2,476, 2,588 |
| `audio_only`: the same | 843, 918, 1,043 | 792, 880, 798 |

So header contexts and less redundancy gained 4 to 23% for audio, and nothing established for video.
