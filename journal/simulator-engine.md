# The simulator's engine

**Problem.** `herding.toml` has 64,000 callers and about 14 million datagrams per simulated second. It must play in 10
minutes, and one seed must give one result, also on a shared machine.

**Options for parallelism.** Only the last was built.

- One event queue: at the measured 11 to 19 µs per datagram, over an hour.
- Optimistic simulation with rollback: the real `Relay` and `Client` cannot be copied or undone.
- Conservative steps with one partition per region: long steps (up to 5 ms), but in `herding` two regions hold every caller.
- Chosen: conservative steps, with partitions that depend on the scenario alone. Regions, unless one has over 1,500
  callers; then single relays and steps of 0.25 ms. Shared caps run in a second phase of each step, on sorted input.

A round ends when its tasks are done, not when all threads have arrived, and a waiting thread spins for only 60 µs.

**Where the time goes** (perf, shared 32-core VM). The profile is flat: no function has over 7.5% with thousands of
callers, the engine's own functions about 15%, and AES-GCM 5%. Time is cache misses in each caller's state:

| Scenario | Callers | CPU µs per datagram |
|---|---|---|
| `first_call` | 80 | 5.5 |
| `world_320` | 10,500 | 11 (3 threads) to 23 (24 threads on a loaded machine) |
| `herding` | 64,000 | 16 to 19 |

| Change | Result |
|---|---|
| Skip payloads and ciphers, as first planned | Not built: the profile bounds its gain near 10%, and the result would no longer check them. |
| Huge pages for malloc, 5,080 callers, one thread, four runs at once | 12.3 and 14.4 s against 15.9 and 17.9 s. Kept. A first comparison with 24 threads under a changing load showed nothing (16.8 against 19.4 µs of CPU per datagram, but less progress). |
| Prefetch of the next datagram and of each receiver | Kept, but not measured by itself. |
| Split regions from 1,500 callers instead of 6,000, so that `world_320` is split | By estimate: its largest region has 23% of the callers and would bound the speed-up near 8. |

**What went wrong.** Short steps do collapse on a busy machine, despite the task pool: a thread that is descheduled inside
a task stalls the step. At a load average of 50 to 70, split `world_320` on 6 threads used 1.3 cores and made 0.06 million
datagrams a second; unsplit on 4 threads it had made about 0.2 million. The split is for idle machines.

**Callers run ahead.** A caller's input is known one downlink delay ahead, so in a split run all of one caller's events of
that span run together, with its state in the cache once. What it sends over a capped link is held until the relays reach
that time. We estimated 25 to 30%. With 6,400 callers of `herding` on a loaded machine, CPU time fell from 77.5 to 56.1 s
on one thread (both at once) and from 145 to 109 s on 20 (one after the other), one pair each, with the same audio and video
figures. Smaller scenarios do not use it.

Whole runs on 8-core VMs, one each, before and after: `world_320` 642 and 445 s, `herding` 866 and 723 s. The protocol and
the VMs differed too, and `probe_storm_1000`, which has 8 callers and cannot gain, went from 122 to 95 s. So only the pairs
above measure this change. More than 8 idle cores were not available; there the relays' short steps no longer overlap with
the callers' work, which may cost some of the gain.

## Agreement with `run`, at ed7ac4f or earlier

Seed 1, one run of each, on 8-core AMD EPYC VMs. Each cell is real processes / simulated.

| Field | `first_call` | `region_loss` | `four_hop_single_call` |
|---|---|---|---|
| `audio.on_time_percent` | 100 / 99.997 | 100 / 100 | 100 / 100 |
| `audio.max_gap_ms` | 257 / 257 | 273 / 276 | 81 / 87 |
| `audio.latency_p50_ms` | 91.1 / 89.3 | 100.7 / 99.2 | 162.2 / 160.6 |
| `audio.latency_p99_ms` | 175.2 / 173.2 | 117.4 / 109.0 | 250.1 / 247.7 |
| `video0.on_time_percent` | 97.53 / 97.46 | 99.06 / 99.10 | 99.96 / 99.86 |
| `routing.moves_per_flow` | 1.41 / 1.43 | 1.05 / 1.12 | 0 / 0 |
| `wire.bytes_per_payload_byte` | 1.199 / 1.199 | 1.209 / 1.213 | 1.552 / 1.548 |
| `wire.access_bytes_per_payload_byte` | 1.114 / 1.113 | 1.192 / 1.193 | 1.094 / 1.094 |

Real median latency is about 2 ms higher, because processes take time to wake up. The two draw different random losses, so
the extremes differ more.

## Speed at that time

One run each with `--threads 4 --seed 101`, on a shared 32-core AMD EPYC VM. Over four fifths of the time is the product's code,
mostly cache misses in the callers' state, so a datagram costs more in a larger scenario.

| Scenario | Wall time | CPU time | Memory |
|---|---|---|---|
| `world_mobile` | 98 s | 240 s | 0.5 GiB |
| `probe_storm_1000` | 192 s | 530 s | 3.4 GiB |
| `world_320` | 838 s | 2,900 s | 4.6 GiB |

`herding`, the largest, needs about 9 GiB.

## Cost and partitions in 0.3.0

Most of the time is the product's code, and cache misses make a datagram cost more in a larger scenario. Expect about 4 CPU-minutes for
`world_mobile`, and 50 CPU-minutes and 5 GiB for `world_320`. `herding` needs about 9 GiB. An audio caller costs about 150 KiB, and 1.9 ms of CPU per simulated second, so the 150,000 calls of
`extra/world_wide` need at least 43 GiB and 4 CPU-hours (extrapolated).

Nodes are grouped into partitions: the relays of a region, or a block of callers. Time advances in steps no longer than
the least delay between partitions (at most 5 ms), so within a step the partitions are independent and any thread may
run any of them. What they send is sorted by time and sender before it meets a shared cap or its receiver, which is why
threads cannot change the result. If a region has over 1,500 callers, each relay becomes a partition and a step is
0.25 ms; such a run needs otherwise idle cores. Its callers then run ahead by their shortest downlink delay, up to 20 ms, one
caller at a time. A link shorter than 0.25 ms can take up to 0.25 ms.
