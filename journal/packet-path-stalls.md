# What is left in the relay's own code

## The problem

A video caller cost 1.16 times cb43185, and the goal was 0.65. **The goal is missed.** The [window](window-headroom.md) explains the extra sent messages. With a wider one, which is not in the product, as in all runs here,
the relay's own code still took 9.5% of cb43185's total more, and the kernel 1.9%, in an invalid run.

Figures are from real processes on eight cores of a Zen 3 VM whose other 24 were saturated. With 200 video callers, the kernel has 40% of the samples, the own code 40%, AES-GCM 15% and libc 4%.
Sending takes 22%, of which the delivery on loopback is 8, and receiving 13%. The wake-ups of 800 passes a second take 4%.

The increase is spread over the trunk's header contexts (2.0%), audio's redundancy (about 2%), the time left of a packet (1.3%) and the delivery history (0.9%).
The 90 hottest instructions hold 30% of the own code's samples. Most are cache misses. Some are store-forwarding stalls, where GCC 12 builds a `std::optional` in bytes and copies it in words.

## Each change's own gain

Factorial, as in [packet-path-floor.md](packet-path-floor.md), in one valid run of 45 s with 150 video callers. The code is `experiments/stall_factorial.patch`.
The standard error is 0.26%, and four bits without code gave up to 0.4%.

| Change | CPU | Kept |
|---|---|---|
| A packet's time left is computed once, and neither it nor its `MessageOptions` pass through a `std::optional` | **-1.55%** | Yes |
| No `getsockopt` after a full receive batch | **-1.08%** | Yes, but for every eighth consecutive one. The sum of the batches classifies drops. |
| No count of packets by level, which bounds the gain of a smaller table | -0.56% | No; shedding needs it |
| Prefetch a trunk's next header contexts; remember its last one | -0.28%; +0.03% | No |
| Inline the whole compression of an access header; compare routes without `memcmp` | -0.18%; +0.24% | No |
| Non-temporal prefetching of the log; of the send buffer | +0.10%; +0.21% | No |
| Prefetch the log's table of segments; the next queue nodes | +0.11%; +0.18% | No |
| No prefetching of a trunk's messages | +0.25% | No |
| Receive buffers aligned to 64 bytes | +0.41% | No |
| 6 messages per `recvmmsg` instead of 16 | +1.72% | No |

An [earlier attempt](cpu-after-wire-3.md) removed only the first `std::optional`, and gained nothing. The stall probably moved to the next one.

The wrong guess was that streaming media evicts the callers' state from the L2 cache, so that non-temporal prefetching or fewer receive buffers would help.

## Result

With both changes, a video caller takes 1.14, 1.16 and 1.14 times cb43185's CPU, in three valid side-by-side runs with 80 calls. One run with 100 calls on a busier host gave 1.16 before them.
So these runs do not confirm the factorial's 2.6%, which is near their noise.

## Another library for AES-GCM

libgcrypt 1.10 has AES with 256-bit VAES, which intel-ipsec-mb 1.3 lacks on this CPU. It was slower at every size: sealing 140 bytes took 215 ns against 90, and 1,453 bytes 524 against 451.
