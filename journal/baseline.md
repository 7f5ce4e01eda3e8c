# Baseline

The first end-to-end version is commit 351cd6dd1884a607ffcf233e1fc68fc5f03b1ea8, tagged `baseline`.

Real processes on a quiet 32-core AMD EPYC (family 25) VM, seed 1, three runs each. four_hop_loss and failover ran at the
same time, and capacity alone.

| Scenario | Figure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| four_hop_loss | Audio on time | 100% | 100% | 100% |
| | video2 on time while lossy | 99.84% | 99.82% | 99.91% |
| | Wire bytes per payload byte while lossy | 1.421 | 1.422 | 1.419 |
| | Audio excess latency at p99 while lossy | 87.0 ms | 85.8 ms | 85.4 ms |
| | Calls per core | 55.7 | 57.0 | 60.6 |
| failover | Audio on time | 99.9999% | 100% | 100% |
| | Longest gap | 222 ms | 232 ms | 221 ms |
| | video0 on time | 99.92% | 99.93% | 99.94% |
| capacity | Calls per core | 177.8 (invalid run) | 178.9 | 191.4 (invalid run) |
| | Audio on time | 100% | 100% | 100% |
| | Audio excess latency at p50 | 3.2 ms | 3.1 ms | 3.0 ms |

The emulator was at most 1.2 ms late at p99 in the two invalid runs; which other limit they exceeded was not recorded.
The baseline has known faults that these scenarios do not show: overload.toml collapses, and world.toml has 0.25% bad
windows (both simulated).
