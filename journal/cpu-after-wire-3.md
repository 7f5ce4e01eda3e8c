# A caller's CPU after wire version 3

## The problem

The goal was 0.65 of cb43185's CPU per video caller-second. Nobody had measured what wire version 3, the new access controller and audio's inline redundancy cost.
**They cost more than was won back, and the goal is missed.**

All figures are from real processes on a 32-core VM without performance counters, which other work kept at a load average of 30 to 140.

## Results

Side by side, the first three rows with `bench/forwarding/compare_builds.py`. The lab was late in all of those, so they are invalid by its own rule, and both sides lost some video.

| Builds | Callers on the relay | CPU ratio of each run |
|---|---|---|
| c5c93c5e, the first with all those designs, over cb43185 | 120 | 1.10, 1.08, 1.12; it carried less video |
| The same | 30 | 1.18, 1.18, 1.11 |
| c73113a3, with the prefetching below and the later controllers, over cb43185 | 60 | 1.31, 1.25, 1.28 |
| With the prefetching over without, in valid runs of `bench/rated_load` | 150 | 0.98, 0.95, 0.98 |

In the third row, the relay sent 91 to 96 kernel messages per caller-second against 68 to 72, and received 200 to 203 against 183 to 186.

## Where the increase is

`perf` samples of the two relays of one side-by-side run, in which c5c93c5e took 1.10 times the CPU.

| Part | cb43185 | c5c93c5e |
|---|---|---|
| Kernel | 8,710 | 8,518 |
| The relay's own code | 6,935 | 8,768 |
| Cipher | 1,270 | 1,277 |
| libc, mostly copies | 1,188 | 1,245 |
| ISA-L, for audio's inline parity at 1% loss | 33 | 631 |

The own code's increase is spread over parity symbols, a repair plan for each audio packet, the delivery history and the clock translation. Its hottest instructions are cache misses.

Kernel messages rose too. With 200 light callers on one trunk, the relay sends 96 per caller-second, where 64 were documented for 200 SDK callers. Sending is 26% of the CPU.

| The message's first datagram holds | Share |
|---|---|
| Audio | 54% |
| Only other originals, as when an acknowledgement opens the window | 28% |
| A copy, but no new audio | 11% |
| The trunk's batch, retransmissions, control, bare acknowledgements | 7% |

Without the access window on links of unknown capacity there are 78 messages, and 73 without the spreading of large frames as well. Both protect audio when a link's capacity
falls, so they were not removed for CPU.

## Each change's own gain

Factorial, as in [packet-path-floor.md](packet-path-floor.md): 200 video callers, 40 s, a standard error of 0.2%. Two bits without code gave +0.1% and -0.5%, so smaller gains are not established.
The code is `experiments/prefetch_factorial.patch`.

| Change | CPU | Kept |
|---|---|---|
| Prefetch the headers of a link's queued messages before its flush | -1.1% | Yes |
| Their bytes too, with the row above on for half of the time | -1.0% | Yes |
| The session and participant of each received datagram | -1.2% | Yes |
| The schedule of copies, and the tracked fragments | -0.7% | Yes |
| The symbols of audio's parity | -0.5% | Yes |
| The participants of a trunk datagram | -0.3% | Yes |
| 448 bytes less of each connection | -0.2% | Yes |
| The encoder's and the decoder's table of symbols; the policy before a send | 0.0%; +0.1%; -0.1% | No |
| `get_time_left` without its `std::optional`, which had 1.6% of the samples | -0.1% | No |
| 1.2 ms more between passes, beyond what larger batches explain | -2.2% | It is `receive_batch_delay_ms`, and costs latency. |

## Not built

| Idea | Why not |
|---|---|
| `AF_PACKET` for sending, for which `experiments/rated_load.patch` measured 18 to 26% on veth | On this kernel and loopback, `udp_sendmsg` has 23.7% of the samples, of which the device and delivery are 13.0 and the buffer and its copy 4.9. That leaves about 6% to gain (estimated), for bypassing the firewall, routing and neighbour discovery. It needs measuring on a real card. |
| Passes of 4 ms by default | It adds latency on every relay of every call, and relays are sized for half of their CPU. |
| One message per video frame | 2 to 5% in the prototype, and a lost fragment costs the frame. |

What could still give several percent each: no copies or parity for audio while one retransmission fits the playout delay, and a wider window on links that have never queued.

## The driver

The prototype's light driver had its own implementation of the link, which wire version 3 broke, and its leaves needed a mirror mode in the relay. `bench/rated_load` uses `Link` itself,
and its leaves are unchanged relays with a `Front` that returns each packet. That costs the driver more CPU, but its acknowledgements and pacing are those of an SDK, which is what showed the messages above.
