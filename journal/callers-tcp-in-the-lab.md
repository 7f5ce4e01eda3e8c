# Callers' TCP on emulated links

**Problem.** The emulator gave TCP only the path's delay, so a call on a bad link could look perfect after a move to TLS.
The load generator therefore disabled TLS, and the simulator had none. The choice between UDP and TLS could be tested only as root, in namespaces.

| Option | For | Against |
|---|---|---|
| The kernel's TCP through a TUN device | Exact, and `TCP_INFO` is true | Needs privileges, and does nothing for the simulator. Not built. |
| Charge each read of the proxy to the cap, and add a round trip per loss | A few lines | Without a congestion window, TCP at 2% loss would keep any rate. Not built. |
| A packet-level model, `TcpEndpoint`, under both drivers (chosen) | Segments and acknowledgements share each queue with datagrams | The SDK's rules that read `TCP_INFO` see a clean link |

Because of that limit, the model has no exponential backoff: the real SDK would replace a stream that backs off, and here cannot see it.
A timeout repeats one segment, and RACK then marks the rest, so a stall of the radio costs no window.

**Checks.**

| Check | Expected | Model |
|---|---|---|
| 1.2 MB through 1 Mbit/s | 10.0 s with headers | Under 11 s |
| 20 MB at 2% loss and 50 ms | 95 s by the formula of Mathis et al. | Within 25 s of that. A first check with 2 MB took 3.3 s, not 9.5: the formula omits slow start. |

scenarios/extra/blocked_udp.toml, seed 1, one run each:

| | Simulated | Real processes |
|---|---|---|
| Audio on time | 100% | 100% |
| Latency p50, p99 | 58.0, 80.1 ms | 58.6, 80.9 ms |
| video0 on time: wide and narrow links | 100%, 0% | 100%, 0% |
| Access bytes per payload byte | 1.53 | 1.51 |

Both share the TCP model, so this checks only `SimulatedTls` against the real `TlsTransport`.

Against Linux 7.3 with CUBIC (experiments/linux_tcp_reference.py, one run of 60 s on a busy machine; the model ran 300 s), at a round trip of 50 ms with loss in both directions:

| Traffic | Linux | Model |
|---|---|---|
| 200 bytes every 20 ms, 2% loss: latency p50, p90, p99 | 25, 36, 96 ms | 25, 25, 95 ms |
| The same at 10% loss | 42, 183, 551 ms | 35, 125, 484 ms |
| Bulk at 2% and at 10% loss | 1,362 and 413 kbit/s | 1,869 and 554 kbit/s |

So the model is right for audio at moderate loss, and a third too fast for bulk. It lacks the collapse of the window after a timeout.

**A mistake.** The first version closed both sockets at a reset, which also discarded the segments in flight, such as a hang-up. A reset now discards only the backlog.
