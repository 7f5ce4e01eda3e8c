# Admission throughput

## Problem

On a busy machine the benchmark reached 7,978 admissions a second and a sustained p99 of 6,892 ms, with admissions back
414 ms after the leader's crash. The guess was that CPU starvation explained the misses, and that otherwise more `threads`
would help. Both guesses were wrong.

## Measurements

Commit ca5537a, real processes on an idle 32-core AMD EPYC VM, 1.5 million calls, a sustained phase of 40 s, one run each.
A timeout of 195 s, chosen for a fill at 55,000 a second, ended every run after its failover phase. So they have no
figure for memory, lost admissions or `leader_failover_ms`; the slowest request bounds the last. No request failed.

| Figure | 3 nodes | 5 nodes | 3 nodes, `--settings 'threads = 8'` |
|---|---|---|---|
| Sustained p50, p99 and maximum, ms | 9, 35, 179 | 15, 86, 339 | 88, 681, 3,424 |
| Burst admissions and releases a second | 16,047 and 2,335 | 15,215 and 2,215 | 14,830 and 2,157 |
| Burst: cores of the leader's control process and etcd | 1.76, 0.89 | 1.62, 0.94 | 1.68, 0.74 |
| Burst: mean etcd append | 13.6 KiB in 4.0 ms | 14.6 KiB in 4.5 ms | 17.0 KiB in 4.5 ms |
| Failover phase: p99 and maximum, ms | 734, 885 | 591, 861 | 1,343, 1,597 |

The default of four threads stays.

## What remains

The limit is near 18,000 requests a second in all three runs, while the whole machine averaged 6 to 9 busy cores. So it is
a serial stage, and it has not been identified. The generator keeps 4,000 requests outstanding, which at this rate is
220 ms each, against 4 ms for an append; the appends are also only 1.5 times as large as in the sustained phase. That
suggests a queue before the ledger's batching and not in etcd: in the load generator, in forwarding to the leader or in
the leader's request path. The sustained phase's 16,000 requests a second are close to the same limit, which may explain
its p99. The next step is each thread's CPU time during the burst, the generator's included.
