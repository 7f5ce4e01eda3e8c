# K927: admission fills a relay between the dips of its CPU supply

**Found by** model-run [measurements on virtual machines](../scale-on-real-machines.md#scale-out).

**How it showed.** A relay with 37% of steal lost audio, and the newest calls of a full mesh had gaps of up to 19.6 s. They were told.

**Cause.** The capacity followed the supply of the last second. Steady steal does no harm: with 35% in stalls of 10 or 30 ms, full simulated relays had at most 0.07% bad windows.
With 60% for 5 s after a calm in which it was filled, 4.6% of the windows were bad, and gaps reached 4.4 s.

**Fix.** `SupplyHistory` keeps, for each second of two minutes, the share in which the worker did not wait for a CPU. The capacity is bounded by the level of a dip that has recurred.

| Simulated, one seed: 100 calls, two dips of 60%, a ramp of 1,500, and a third dip | Admitted | Bad windows |
|---|---|---|
| Before | 1,132 | 2.4% |
| After | 580 | 0 |

**Rejected.** A low percentile of the supply would refuse calls for a minute after one shortage, which `cpu_overload` forbids. The estimator's own supply is far too low at a low load: a worker
that uses 5% and waits for 35% has 0.13 of the 0.65 cores that it could get.

**Cost.** Such a host takes fewer calls for two minutes.

**Limits.** The first two dips, a deeper one, and dips while the worker was idle still shed calls. The scenario above is unchanged without its first 100 calls. Nothing ran on a real hypervisor.

**Tests.** `CpuCapacityTest.LeavesRoomForStealThatRecurs` and `ReturnsAfterOneShortageOfVaryingDepth`.

## Stalls of the relays alone are no regression

One invalid run of `world_mobile` with 20% of steal had 11.5% bad windows, and one of 0.2.1 with 15% had 0.1%. With its kinds of calls on smaller meshes, and `stall` on all relays, bad windows were:

| Stalls | Run | 0.2.1, % | This release, % |
|---|---|---|---|
| 20% in 20 ms | Real, 12 relays, two seeds; * is invalid | 0, 0* | 0*, 0 |
| 20% in 100 ms | The same | 16.1, 10.6 | 9.4*, 5.7 |
| 20% in 50 ms | Simulated, 30 relays, two seeds | 0, 0 | 0, 0 |
| 20% in 100 ms | The same | 5.6, 7.8 | 0.9, 3.2 |
| 5% in 200 ms | The same | 5.1, 8.2 | 4.4, 8.2 |

So the length of the stalls decides, and a share of steal says little. That those two runs differed in it, or in stalls of the lab itself, is a guess.
