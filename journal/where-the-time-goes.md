# Where a relay's time goes

The main job is 1.5 million calls on 320 relays, or 9,400 callers on each. Only one machine was available, so this is **one relay**: at its full 9,400 callers with audio, and up to its limit with video.
No whole mesh, and no admission, was measured.

Real processes on loopback, on a 32-core Xeon VM that also ran the load, at 17e22c29. Each column is one run of `bench/rated_load/measure_load.py build --callers N --workers W --video-fraction F --seconds 8 --seed 4901`.
The shares are from 5 s of that run: each worker's `/proc/PID/task/TID/schedstat`, and `perf record -g` on the relay. The job has no phases and no end, so the workers stand for the machines, and packets for the requests.

| Callers, workers | 9,400 audio, 16 | 2,400 video, 8 | 3,200 video, 8 | 4,000 video, 8 | 4,800 video, 8 | 5,600 video, 16 |
|---|---|---|---|---|---|---|
| CPU per caller-second, µs | 592 | 1,898 | 1,833 | 1,793 | 1,494 | 1,326 |
| Limit: the kernel and the cipher alone, µs | 248 | 801 | 772 | 767 | 592 | 517 |
| Times the limit | 2.4 | 2.4 | 2.4 | 2.3 | 2.5 | 2.6 |
| Added delay of audio, median and slowest 1%, ms | 0.9, 1.7 | 0.9, 1.8 | 1.1, 5.3 | 3.6, 50 | 7.5, 114 | 5.5, 97 |
| Busy: the median worker and the busiest, % | 35, 38 | 57, 59 | 74, 76 | 88, 89 | 87, 89 | 46, 50 |
| A mean worker computes, % | 22 | 39 | 50 | 60 | 61 | 33 |
| It sends (`sendmmsg`), % | 10 | 11 | 15 | 16 | 13 | 7 |
| It receives (`recvmmsg`), % | 3 | 7 | 9 | 12 | 13 | 6 |
| It waits for a core, % | 0 | 0 | 0 | 0 | 1 | 28 |
| It sleeps, or the hypervisor has its core, % | 65 | 43 | 26 | 12 | 12 | 26 |
| Steal of the whole machine, % | 0.1 | 0 | 1.6 | 0.1 | 10.9 | 17.7 |
| Worst flow's audio on time, % | 100 | 100 | 100 | 99.8 | 97.5 | 79.9 |
| video0 and video2 on time, % | | 100, 99.98 | 100, 99.98 | 99.99, 92 | 96, 17 | 68, 15 |

Workers use no disk. With 8 or 16 of them, the 90th percentile is the busiest or the second busiest. The last three columns shed video, so their CPU per caller is not comparable.

**The limit** is the measured share of the kernel and of intel-ipsec-mb, times the CPU per caller. It takes these sockets, message counts and cipher as given, and the protocol as free.
Loopback also charges the relay for delivering what it sends. For 9,400 video callers it is 7.3 cores, and the relay would take 17 (extrapolated).

**Why the last ones were last.** No worker is a tail: the busiest has at most 7% more work than the mean. Up to 74% load, the median packet's 0.9 ms is about the interval between two passes.
The slowest packets wait for a busy worker from there on, and at 88% the relay sheds video2 and its sockets overflow. In the last column the load and the relay compete for the machine's cores.
A relay that is only 46% busy then loses a fifth of one flow's audio and a third of video0, which is the known breach under a varying CPU supply.

**What stands in the way.** The workers are busy, not waiting for each other, so the remedy is less work. Half of it is the project's own code, and the largest single function is `memmove`, with 6%.
Within twice the limit needs about 30% less of the own code and the copies. [The roofline](cpu-roofline.md) has what was tried.
