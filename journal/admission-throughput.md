# Admission throughput

## Problem

On a busy machine the benchmark reached 7,978 admissions a second and a sustained p99 of 6,892 ms, with admissions back
414 ms after the leader's crash. The guess was that CPU starvation explained the misses, and that otherwise more `threads`
would help. Both guesses were wrong.

## First measurements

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

## The limit near 18,000 requests a second

No thread used more than a fifth of a core, so the serial stage was a lock and not a thread. Every HTTP thread took the
service's mutex for every request and slept when it was held, and all its other connections waited too. The first guess,
the load generator, was wrong: the old server reaches the same rate with a cheaper generator of 12 threads.

The busy development machine could not separate the changes, so they were measured on an idle 32-core VM: real processes,
3 nodes, 100,000 calls, 5 s sustained, 3 s of burst, three alternating runs. Each row below the second removes one change
from b572a07.

| Variant | Burst, admissions a second | Sustained p99, ms | Append in the burst, ms |
|---|---|---|---|
| Before all four | 16,736, 18,470, 19,448 | 17, 18, 21 | 4.7 |
| All four | 38,167, 41,731, 45,289 | 10, 11, 11 | 3.9 |
| Without the queue of requests (4dc0a19, b3d779c) | 15,362, 16,238, 16,759 | 14, 15, 26 | 1.9 |
| Without gRPC (3bbc9eb; its parent has the JSON store) | 35,625, 38,118, 40,482 | 13, 14, 21 | 28.4 |
| Without the 1 ms groups of forwarded requests (b76d4e7) | 40,250, 40,519, 42,399 | 8, 10, 12 | 4.1 |
| Without 64 KiB reads (58c4c39) | 33,805, 40,031, 41,623 | 10, 10, 53 | 3.8 |
| All four, `threads = 8` | 36,123, 37,010, 37,112 | 13, 15, 16 | 4.6 |
| All four, etcd with `GOGC=400` | 37,139, 39,932, 46,790 | 8, 10, 11 | 4.0 |

- **The queue is the gain.** A thread appends its request and decides the queued ones only if the lock is free.
- **gRPC** halves a sustained append, from 3.4 to 1.7 ms, and etcd's CPU time in the burst. Alone, the JSON gateway took
  3.6 ms for 100 bytes and 24 ms for 200 kB, or 100 ns a byte, so at 50,000 admissions a second it would be busy three
  quarters of the time (computed). The earlier conclusion that the gateway costs 2% had looked only at our side of it.
- **Groups and larger reads** were the second guess, from followers answering in 270 ms while the leader took 60. Neither
  changes the rate measurably. The groups save 0.2 of the leader's 1.65 cores in the sustained phase, and the reads stay
  because they are three lines.

A profile then put 27% of the leader's three cores under the lock, so it was still the limit. Drawing random bytes in
blocks, and creating, dispatching and destroying replies outside the lock (2035e8e, measured together), raised the same
short burst from 38,288, 39,014 and 46,262 to 49,309, 53,438 and 54,787. The sustained p99 of these runs was 9, 10 and 11
before, and 8, 10 and 111 ms after; the host withheld the most CPU time in that last run.

## What remains

[docs/control.md](../docs/control.md#benchmark) has the figures at 1.5 million calls, where the comparison of the listing
now completes on 3 and on 5 nodes.

- The burst straddles the goal. Deciding is still serial, and memory allocation is a quarter of the leader's CPU time.

## The sustained p99

It was about 10 ms for 5 s with 100,000 calls, but 34 to 67 ms for 30 s with 1.5 million, at nearly the same p50. A temporary
patch recorded every request and the wall and CPU time of each step of the leader, and etcd's metrics were read before and
after. Real processes, 3 nodes, 1.5 million calls, 30 s, one run each, at raised priority beside a load average of 24 to 36.

The requests over 25 ms come in five stalls, with none between them. So it is not a queue.

| Suspect | Finding |
|---|---|
| etcd's compaction, every 10 s | **Cause.** It deletes 1,000 revisions in one transaction, which held an append for 85 and 104 ms. |
| `QualityStore` | **Cause.** Its two hash maps grow under the service's lock, for up to 110 ms of CPU time, on the followers too. The stalls came at 7, 14 and 28 s, after 57,000, 115,000 and 229,000 releases. They end when the store is full. |
| fsync of the WAL | No. Its mean is 0.6 ms, and one of 36,000 took over 16 ms. |
| Raft snapshots | No. Two on each member, under 10 ms together. |
| Load reports | No. None held the lock for 2 ms. |
| The sweep for abandoned calls, and checkpoints | No. At most 3.6 ms and under 2 ms. |

| Variant | p50, ms | p99 | Maximum | Requests over 25 ms |
|---|---|---|---|---|
| Unchanged | 5.5 | 53 | 226 | 1.6% |
| etcd with `--experimental-compaction-batch-limit=100` | 5.7 | 22 | 201 | 0.9% |
| Also both maps reserved at the start | 6.7 | 18 | 47 | 0.25% |

Both changes are in the product. With the smaller batches a compaction takes 0.6 to 1.0 s instead of 0.12, and keeps up: in 75 s
with 100,000 calls, the database levelled off after 30 s, between 82 and 104 MB in use. That run's p99 was 28 ms, with slow requests
spread over the periods in which other programs were busy. etcd 3.4.23, 3.5.16 and 3.5.30 list the flag, and 3.6's source accepts it as
deprecated.

### Before and after, on an idle machine

Real processes on an otherwise idle 32-core VM, `bench/admission/run.sh build --sustained_seconds 30`, 1.5 million calls.
Old is cbad47d and new is 2ac0301, 43 commits later. Of those, only cb49ea7, which has both changes, touches `src/control`.
The rows are in the order of the runs, and a cell with two figures has 3 nodes, then 5.

| Run | Sustained p99, ms | Slowest sustained request, ms | Burst, admissions a second | Leader failover, ms | CPU time withheld by the host, s |
|---|---|---|---|---|---|
| Old 1 | 45.4; 120.5 | 194; 309 | 51,419; 48,139 | 383; 349 | 256 |
| New 1 | 11.8; 11.7 | 22; 23 | 51,295; 54,722 | 422; 342 | 74 |
| Old 2 | 35.4; 68.3 | 176; 207 | 54,880; 44,381 | 405; 367 | 162 |
| New 2 | 18.9; 12.4 | 37; 22 | 49,074; 50,352 | 446; 405 | 76 |
| Old 3 | 41.9; 58.4 | 195; 199 | 50,592; 49,925 | 510; 493 | 118 |
| New 3 | 9.2; 11.9 | 17; 22 | 54,939; 53,049 | 467; 371 | 23 |

No run lost an admission or a release, and no request failed.

- The median p99 fell from 42 to 12 ms on 3 nodes and from 68 to 12 ms on 5. Every old run missed 25 ms and every new run met it.
- The host withheld more CPU time in every old run than in any new one, for an unknown reason. So these runs may overstate the gain.
- The burst's median is unchanged on 3 nodes, 51,419 against 51,295. On 5 it rose from 48,139 to 53,049, but neither change aimed at
  the burst, and the withheld CPU time may explain that. An earlier set of three runs with the stalls ranged from 38,312 to 54,720.

## The allocator in the burst

In a profile of the leader, no thread used over 42% of a core, and `malloc` and `free` took about a fifth of the CPU time. Real
processes, 3 nodes, 100,000 calls, 5 s of burst, three alternating runs. The load average was 30 to 50, so the rates (31,000 to
49,000 a second in every variant) say nothing.

| Control nodes' allocator | Leader's CPU time per admission, µs |
|---|---|
| glibc | 60, 69, 69 |
| glibc with `mxfast=0` and `tcache_count=1024` | 69, 71, 72 |
| jemalloc 5.3, preloaded | 51, 51, 50 |

jemalloc is not linked: the relays are the same program, and neither their speed nor the nodes' memory was measured with it.

## After 0.2.1

0.2.1 reached 34,000 to 36,000 admissions a second, and a node rejoined in 10 to 18 s. Only a heavily loaded machine was at hand, so the figures here
are CPU times, from `experiments/admission_service_cost/measure_service.cc`: the work under the service's lock, with 1.5 million calls on 320 relays.

| Variant | µs per admission | Compared with |
|---|---|---|
| The relays' time is sampled once per report interval, even if no relay reports one | 7.4 | 9.6 for 0.2.1; one run each |
| Also standbys by binary search, no allocation in placement, and names with their hashes | 6.56, 6.62, 6.78 | 10.10, 10.54, 10.69 for 0.2.1; three simultaneous pairs, at a higher load |

The first cause was mostly one of the benchmark: its synthetic relays report no time, so each request walked all relays.

| Tried, and not kept | Result |
|---|---|
| Prefetching the index and the entries, in reports and in replay (`prefetch.patch`) | A listing of all calls took 0.9 to 1.4 s instead of 0.5 to 0.75 s. Replay was faster in one pair of runs and slower in another. |
| `glibc.malloc.mxfast=0` | No consistent change. |
| Huge pages for `malloc` | 11 to 14% less per admission and 13 to 21% less per replay, one run each. glibc offers it only through the environment. |

`malloc` is still a fifth of the leader's time and of a replay. An arena for the call table, on huge pages, is the next step.

### Rejoin

A rejoin was four steps in a row. Real processes, 3 nodes on 4 shared cores, 1.5 million calls, one run each, at different loads of the machine:

| Step | Before | After |
|---|---|---|
| etcd copies the log | 2.8 s | 1.5 s, with no change |
| Verification | 2.7 s | 2.2 s, with no change |
| Load, after the verification | 11 s | 5.8 s. It now starts with the verification, and reads one page ahead. |
| Whole rejoin | 16.7 s | 9.6 s |

The unchanged steps show that part of the difference is the machine's load.

The fourth step comes only with a snapshot, which these runs were too short for and every older cluster has. etcd then waits 7 s before it repeats
its announcement (K43). The supervisor now restarts the learner once the snapshot is installed. With a small ledger, a test with four such rejoins takes
5.6 s in all on etcd 3.4.23 and 7.3 s on 3.5.16; K43 measured 7.5 s for each. If the restart finds damaged files, the join is repeated as after any failure.

With 1.5 million calls and a snapshot, the copy was complete 2.0 s after the node's start, restart included. That rejoin still took 16.4 s, and one
without a snapshot 12.2 s, both at a load average above 100 and after longer sustained phases, whose deletions the load replays too.

The goal of 5 s is not met. A replay alone takes 3.7 to 5 s of CPU time here, mostly in cache misses. Applying shards on several threads would divide that.

### On an idle machine

Three alternating runs of each commit on a fresh 32-core VM, real processes, `--nodes 3 --sustained_seconds 10`.

| | cb43185 | 39d0c5c9 |
|---|---|---|
| Burst, admissions a second | 33,184, 31,602, 33,219 | 49,506, 48,299, 49,164 |
| Rejoin, s | 11.2, 10.9, 15.5 | 8.1, 8.1, 8.1 |
| No admission after the leader's crash, ms | 449, 437, 457 | 1,075, 431, 413 |

The burst is 1 to 3% short of its goal. The one slow failover was not traced.

### Parsing and prefetching ahead

A profile of a rejoin had one thread busy for 9.5 of 11.6 s: about 3 s in lookups and insertions that miss the cache, and 1.5 s in parsing. On the leader,
matching the relays' lists of calls was an eighth of the HTTP threads' time, all of it under the lock. Two threads now read and parse pages, and
`prefetch.patch` is applied after all. Real processes, 3 nodes and the load generator on 8 cores of a busy host, one run each:

| | Burst, admissions a second | Rejoin, s | Restart of all nodes, s | Peak memory, MiB |
|---|---|---|---|---|
| Before | 22,403 | 11.6 | 11.8 | 869 |
| Both changes, and huge pages | 30,217 | 6.6 | 5.5 | 933 |

Huge pages came from `GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864`. The run that was to separate them from the two changes shared its
cores with another test, so the share of each is unknown. Clearing huge pages took 1.3 s of that rejoin.

On an idle 32-core machine, in three alternating runs:

| | 72c126b7 | 670ef028, with huge pages |
|---|---|---|
| Burst, admissions a second | 47,917, 40,346, 42,113 | 51,600, 54,864, 54,916 |
| Rejoin, s | 8.6, 9.6, 8.6 | 6.1, 5.6, 5.1 |
| Sustained p99, ms | 16, 20, 19 | **36**, 13, 13 |

The systemd unit and the benchmark now set the variable, so that the packaged configuration is the measured one. The rejoin still misses its 5 s.
