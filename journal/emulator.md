# The link emulator

**Problem.** Every figure on real processes passes through the emulator, and a run is invalid if it is over 10 ms late
at p99 or loses 0.01% by itself. It needs no root, so there is no netem and no veth. A kernel message costs about 7 µs
here, so the cost is the count of messages, not the model.

All figures are from real processes on a shared 32-core VM, with compilers running beside them and at times 13% steal.
Lateness varied fivefold between equal runs, so only large differences mean anything.

## Addresses

- One wildcard socket with `IP_PKTINFO` could serve all callers and batch their reads. Not built: it would listen on
  every interface, and two clusters could not share a port. Each caller has a socket instead. All reads together are 15%
  of the emulator's time with 320 relays, so that is the most a wildcard could have saved there.
- A planned caller's index is in its source IP. A registration message would race with the caller's first datagram.
- etcd cannot bind a source address, so all its connections come from 127.0.0.1, and a partition could not tell the
  members apart. Per-pair addresses do not work, because peer URLs are cluster-wide. The emulator asks `sock_diag` for
  the socket's inode and looks for it among the node's processes.

## Polling or blocking

A worker polls every 250 µs while traffic flows, and takes each datagram's send time from `SO_TIMESTAMP`. So waiting in
a socket buffer is part of the emulated delay and not added to it, and any excess is counted as lateness.
`kPollingDuration = 0` gives the blocking alternative.

| 300 calls of `capacity.toml`, 6 s, alternating | Emulator CPU s | Relay CPU s | Lateness p99, ms |
|---|---|---|---|
| Poll every 250 µs | 25, 27, 24 | 9.9, 10.0, 8.2 | 35.8, 6.0, 9.1 |
| Block in epoll | 29, 29, 34 | 10.5, 8.8, 9.6 | 25.6, 9.6, 3.1 |

Polling saves about 17% of the emulator's CPU. The guess that it would also spare the relays the cost of waking the
emulator is not confirmed: that difference is within the noise. With 600 calls (one run each), a 1 ms interval saved
another 10%, but raised `audio.excess_latency_p50_ms` from 6.5 to 8.5. That would distort what is measured, so it stays
at 250 µs.

## 320 relays: 3.9 s late

The first `probe_storm.toml` had a lateness of 3,873 ms at p99, with the emulator using only 3 cores.

1. Guess: relays outnumber the cores and starve it. Relays at nice 10: still 1,688 and 4,422 ms.
2. Per-thread timing showed 4 ms at most until a region restarted, then passes of 300 ms in which the thread got 10% of
   a core. Nice had no effect because the competing compilers were in other scheduler autogroups, and the whole cluster
   had one group's weight, spread over 32 cores.
3. With the run in a group of its own at a higher weight: 1.9 ms, and the scenario passed. That is a property of a
   shared machine, so the product does nothing about it; `docs/lab.md` asks for an idle one.

Later, `probe_storm_uneven.toml` was 4.9 and 5.9 s late in two runs. During the second, `vmstat` showed 30 to 50%
steal. The report now has a note when the hypervisor withholds 5% or more, so that this is not taken for the emulator.

Each setting alone, in a group of its own (8 s of brownout and restart, one run each):

| | Lateness p99 |
|---|---|
| Default | 3.4 ms |
| Relays at nice 0 | 8.0 ms |
| No short time slice (`sched_setattr`) | 3.9 ms; with 600 calls 39.8 against 13.9 ms |

## capacity.toml: 0.13% lost

Lateness was fine but the emulator's sockets overflowed. Per-thread timing showed all workers blocked for up to 90 ms in
the first second, while 1,200 callers' sockets were opened. We attribute it to the growth of the descriptor table, which
waits for an RCU grace period in a process with threads, here under the port table's lock. The two workers that held a
trunk then needed seconds to catch up.

Three changes went in together, so their separate gains are not known: the table is grown before the threads start,
there are 14 workers instead of 10, and own losses count only over the measured time, like lateness. Result: nothing
lost and 3.1 ms at p99.

The scenario was expected to be 1.3 million datagrams/s. It is about 0.75 million, because trunks pack small packets.
A run of 1,100 calls, to reach that rate anyway, was invalid on the saturated machine (106 ms), so it is not shown.

## Multiplexed callers

On real machines 1,000 audio callers cost the load generator 2.0 to 2.6 cores and the emulator 1.6 to 1.8, against 1.0 for
their relay. Two changes: a busy load thread wakes every 0.5 ms instead of for each event, and `--multiplex-callers`
replaces each caller's socket by records in one stream per thread.

| Cores per 1,000 audio callers, one run each | Load generator | Emulator | Valid |
|---|---|---|---|
| 8-core VMs, before (an overloaded run, which sends more) | 2.0 to 2.6 | 1.6 to 1.8 | No, 490 ms |
| 8-core VMs, both changes and huge pages | 1.0 to 1.2 | 1.2 to 1.4 | Yes |
| Loaded 32-core VM, timed wake-ups only | 2.0 | 2.0 | No, 26 ms |
| Loaded 32-core VM, both changes | 1.7 | 1.5 | Yes |

The gain of the timed wake-ups alone was not measured. We expected multiplexing to leave little, but the load generator's
time is mostly cache misses in each caller's protocol state, as in the simulator. Multiplexing is off by default because a
run should exercise the SDK's sockets and C API.

One socket for many callers in the emulator was considered again and not built. To keep the buffer that a caller has now,
a socket could serve about 64, which is one datagram per poll and so no batch.

## Workers on four lossy hops

The default worker count followed the callers' packet rate, and ignored hops and repair. On `four_hop_bursts.toml` the emulator
used 1.9 cores and ran 4.5 to 7 ms late at p99, against a limit of 10. Two runs of the recovery benchmark were invalid, and missed
0.11% and 0.08% of audio and 54% and 3% of video2, with 2.04 and 1.67 wire bytes. With four workers the next run was valid: 0.03%,
1.3% and 1.64. A floor of four workers on large machines came first. It is replaced by an estimate that counts each
group's hops and the repair of the scenario's highest loss, which gives this scenario six.

## A third less: shared sockets and fewer wake-ups

On 8-core VMs the emulator took 21 µs per datagram. Its profile was flat, but a quarter of it was TCP writes, and as much
again was sleeping and waking other threads, which exits the VM. Two changes:

- 64 callers share one wildcard socket. The objections above did not hold: an ephemeral port keeps clusters apart, the socket
  is bound to the loopback interface, and at a 1 ms poll there is a batch to read.
- With multiplexed callers, emulator and load threads run every 1 ms.

One plane of world_320 (40 relays, 655 calls) on 8 VMs, real processes, cores over all machines:

| | Emulator | Load generator | Relays | `excess_latency_p50_ms` |
|---|---|---|---|---|
| Before, two runs | 7.24, 7.21 | 5.97, 5.84 | 7.35, 7.41 | 13.8, 13.5 |
| Both changes, two runs | 4.81, 5.16 | 4.51, 4.92 | 7.22, 7.89 | 15.0, 15.2 |
| Then with threads for the busiest machine ([several-machines.md](several-machines.md)), 1 ms | 6.32 | 5.48 | 7.68 | |
| The same at 0.5 ms | 7.53 | 6.30 | 7.61 | |
| The same at 0.25 ms | 9.54 | 7.55 | 8.04 | |
| The same at 1 ms, with the hosts' BBR on the streams instead of Reno | 6.34 | 5.46 | 7.67 | |

So the interval explains about all of the gain at this density, and the shared sockets were not measured alone; they do remove
a descriptor per caller. Reno made no measurable difference either, and stays so that hosts behave alike. video0 varied from
95.8 to 99.9% over these runs. We first blamed the interval, but a 1 ms run reached 99.9%: the busiest relay ran at 70% of
its core, and shed video whenever its host was slower.

The load generator's remaining cost is the SDK's protocol code for two callers per call. In the simulator the lab's own code is 10
to 15% of the time on three scenarios, with no function above 2%, so it was left alone.

## A cheaper lab for large runs

With 1,000 audio callers on an 8-core VM, two thirds of the emulator's time was in the kernel: a fifth in TCP writes and a seventh in sleeping. The load
generator's was cache misses in the SDK's state. Real processes on two VMs, one run each, each change on top of those above it. The hosts' speed drifted, so
cores are given per core that the relays used.

| | 2,000 audio callers: emulator, load generator | 460 video callers |
|---|---|---|
| Before | 1.16, 1.58 | 1.74, 2.07 |
| Unix sockets for the callers' streams, and a tunnel header of 36 bytes instead of 112 | 1.14, 1.43 | 1.75, 1.92 |
| Huge pages for the threads' heaps, which glibc omits unless `top_pad` covers them | 1.12, 1.36 | 1.71, 1.82 |
| Prefetching a caller's state | 1.13, 1.15 | 1.75, 1.63 |
| Not kept: two threads each instead of four | 0.97, 0.98 | 1.35, 1.36 |
| Not kept: four threads with a pass every 2 ms | 0.98, 1.01 | |

The tunnels carry 14% fewer bytes with audio and 6% with video. The emulator gained nothing: what remains is one kernel message for each datagram of a caller, which the
relay must see that way. Fewer threads would saturate on the slowest hosts, and longer passes add 3 ms to the measured latency. Prefetching saved a
simulation of 2,000 callers 13% and a small one little, and is not used there.

## Events and threads in 0.3.0

| Event | Mechanism |
|---|---|
| Link conditions, cuts, partitions | The emulator applies them to each datagram, by the time at which it was sent. |
| `rebind` | Relays see the caller at a new address. Datagrams to the old one vanish, and its TCP connections are reset. |
| `kill`, `pause` | SIGKILL, or SIGSTOP and SIGCONT, to the node and its etcd. An `old` disk is a copy made just before the warm-up. |
| `drain` | SIGTERM. At `until_s` the relay restarts, as soon as it has exited. |
| `step_clock`, `slew_clock` | The relay's `wall_clock_offset_file`, which it reads every 250 ms. The monotonic clocks are not slewed; a relay keeps time on `CLOCK_MONOTONIC_RAW`. |
| `control-leader`, `control-follower` | The node that a majority last named as leader, and the first other running node. The undo acts on the same node. |

The thread count follows the scenario's calls, their hops and the repair of its loss, up to half the cores;
`--emulator-workers` overrides it. When relay threads outnumber the cores, relays run at nice 10 so that they cannot starve the emulator.

With `run --multiplex-callers`, callers run the SDK's protocol code without its sockets and C API, and each thread of the
load generator passes their datagrams to the emulator over one Unix socket. Links and relays see no difference, and the
report has a note. The lab's threads then run once a millisecond, which adds about 2 ms to measured latency.

Without it, the emulator runs every 0.25 ms, and a load thread with 80 callers or more every 0.5 ms.
