# K1100: three short stalls in a row make a relay shed flows for which it has the CPU

**Found by** a model-run comparison with 0.2.1, in the simulator, under stalls of the relays alone.

**How it showed.** Four relays with 130 calls, at 120% of a quota that they fit by batching, stalled for 20% of the time in slices of 50 ms. They delivered 88 to 99.9% of video0, and 0.2.1 98.2 to 99.5%.
With slices of 70 ms, one seed of eight shed calls.

**Cause.** A stall of under 100 ms is not classified as one. When three consecutive samples each held one, the supply dropped to theirs, from 0.146 to 0.037 cores, although the worker had caught up with
its socket. While it shed, only saturated samples counted. Those were mostly stalls, so the supply stayed there for 0.6 s, beside samples that got 0.13 cores.

**Fix.** For eight samples after a drop, one that gets 1.4 times the supply restores the earlier means. A worker that has caught up sheds to the earlier supply for three samples.

| Simulated, means of 8 or 12 seeds | Before | Only the undoing | Both | Both, for any queue under 50 ms |
|---|---|---|---|---|
| Slices of 50 ms: complete frames of video0, % | 93.8 | 97.0 | 98.1 | 98.9 |
| Slices of 70 ms at 100%: audio on time, % | 99.47 | 99.79 | 99.81, with K928 | 99.79 |
| A sudden shortage of 300%: audio on time, % | 79.37 | 79.37 | 79.37 | 78.69 |
| `stalls_during_a_cpu_shortage_hit_all_calls`: whole calls, % | 67.6 | 67.6 | 67.6 | 61.6 |

The last column was rejected, because it delays the response to a real shortage.

**Cost.** None measured.

**Limits.** Video0 is still about a point below 0.2.1 there. With slices of 100 ms at 150%, audio is 97.95% against 98.32% (four seeds). On real processes, two runs of 20 calls with stalls of 70 ms and a starved relay had all their audio, with and without the change.

**Tests.** `CpuShortage.ConsecutiveShortStallsShedNoBaseLayer`, whose scenario has 94.8 and 94.5% without the fix, and `CpuEstimatorTest.DropOfTheSupplyIsUndoneByASampleThatGetsFarMore`.

## Lightly loaded relays

The calls of `world_mobile`, 69 of them, without its faults, and with 20% of stalls. Bad windows in %, simulated on four seeds, before this fix. No gap exceeded 365 ms in this release.

| Relays | Slices | 0.2.1 | This release |
|---|---|---|---|
| 18 | 20 ms | 0 | 0 |
| 18 | 50 ms | 0 | 0.3 |
| 18 | 100 ms | 9.4 | 5.3 |
| 6, at 80% of a quota | 20 ms | 0 | 0 |
| 6, at 80% of a quota | 100 ms | 6.4 | 5.0 |
| 12, whose three workers stall independently | 20 ms | No such event | 0 |
| The same | 100 ms | | 8.8 |

So the real run with 11.5% matches slices of about 100 ms, as in [K927](K927-admission-ignores-recurring-steal.md). No run had long silences.
