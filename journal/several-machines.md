# Scenarios on several machines

**Problem.** `world_320.toml` does not fit on one machine. The machines' clocks differ by tens of milliseconds, the
checker decides a 400 ms deadline, and no agent or remote shell is allowed.

## Decisions

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Where do callers run? | Both callers of a call on one machine, so no clock error enters any latency. | With their regions' relays: every latency would carry the clock error, and `violations.late` could not be exact. |
| Where do relays run? | Round robin. | Whole regions per machine hides the real network better, but the first of 40 Zipf regions has 23% of the calls. |
| Who applies a cap? | One machine per link direction, at the price of a second tunnel hop; large caps are divided by offered rate (below). | A fixed share of the cap per machine would punish the uneven splits that routing is meant to find. |
| Tunnel | TCP: no loss or reordering of its own, and any MTU. | UDP would need fragmentation, and its losses would invalidate runs. |
| Coordination | Every launcher runs the same steps; machine 0 stores values that the others put and get. | A coordinator that sends commands is an agent. |
| `control-leader` | Machine 0 chooses and publishes the index. | Each machine looking for itself can kill two leaders: the second looks after the first has acted. |

The advertised addresses are the same on every machine, so two shares cannot use one loopback. The tests give each a
network namespace, and a time namespace whose monotonic clock is off by hours.

## Packets in the tunnels

On real machines the emulator was 12 to 15 ms late at p99, and cost about as much CPU as the relays. Each worker flushed
each tunnel every 250 µs, so almost every datagram was a TCP segment and an acknowledgement.

A datagram is due long after it is sent, so it can wait in the tunnel for others. Real processes, 6 namespaces, 30 relays
and 84 calls, alternating:

| | Packets between machines | Emulator CPU s | Lateness p99, ms |
|---|---|---|---|
| Flush on every pass | 541,616 and 553,775 | 38.6, 39.4 | 1.3, 3.1 |
| Hold for a quarter of the delay, up to 16 ms | 138,267 and 144,344 | 35.0, 32.6 | 3.0, 3.3 |

Namespaces have almost no network delay, so this shows the packet count, not the lateness of real machines. A first try
held for at most 2 ms. Its runs were spoiled by other load, and arithmetic dropped it: with 60 machines a tunnel
carries about one datagram in 10 ms.

**Remaining limit.** A path whose emulated delay is below the real network's, such as 0.25 ms inside a region, is late
by the difference.

## Runs on real machines

Virtual machines of 8 AMD EPYC cores each, 2 to 4 ms apart, with a limit of 20,000 open files. One run each.

| Scenario | Machines | Result | Emulator lateness p99 |
|---|---|---|---|
| first_call | 4 | Passed, but video2 was 83.7%, against 99.5% on one machine | Valid |
| extra/power_loss | 10 | Passed | 2.1 ms |
| world | 10 | Every target met, 0% bad windows | 11.8 ms, invalid |
| world_320 with a fifth of its calls | 40 | Audio 99.995%, 0.04% bad windows | 14.6 ms, invalid |
| world_320 | 60 | Collapse: audio 10.6%, 18.9 wire bytes per payload byte, every machine saturated | 69 ms, invalid |
| world_320, with the budget on path searches and the tunnels' hold | 110 | Audio 99.72%, 3.4% bad windows, longest gap 2.6 s | 36 ms, invalid |
| extra/herding_audio | 110 | Collapse: audio 3.5% | 2,423 ms, invalid |

In the last world_320 run the hypervisor withheld 5 to 38% of the CPU time of 43 machines.

In herding_audio, machine 0's emulator ran out of file descriptors during the 32,000 simultaneous admissions, and the
control nodes, whose traffic crosses the emulators, lost their quorum repeatedly. One machine also applies each cap, here
to about 2 Gbit/s each way. Not tried: control nodes on machines of their own, ramped admissions, and larger machines.

The 60-machine collapse suggested that copies of copies multiply when every hop is suspect. Letting only a flow's own audio
branch changed nothing in a simulation of 24 relays that each pause for 80 to 250 ms in turn (3.442 against 3.440 wire
bytes per payload byte, audio 99.32% against 99.26%), so it was not kept. The cause of the collapse under CPU starvation is
not known beyond the path searches.

## Second round: the causes of the two invalid runs

| Cause | Change |
|---|---|
| Each of 110 machines opened up to 64 connections to each control node, and the emulator needs two descriptors for one. A request's timeout ran while it waited for a connection, so the burst closed and reopened them all, and each new one was looked up in `/proc`. | 1,024 connections over all machines. Requests wait outside their timeout, and the backend is recognised by its address. The scenario ramps its admissions over 8 s. |
| Each of 4 workers had a tunnel to each machine, in each direction. These VMs' network is a user-space tunnel that cost 0.3 to 0.6 cores at 4,000 to 9,000 packets/s. | One connection per pair of machines, so that acknowledgements ride on data, and a hold of half the delay instead of a quarter. With 14 peers a machine sent 2,500 packets/s. |
| With calls dealt in turn, every tunnel carries access traffic, so packets per machine grow with the number of machines. | The role `attached-callers`: a call is played where its primary relay runs. |
| One machine carried all traffic of a capped link. | Caps from 150 Mbit/s are divided by offered rate. |

The changes went in together, so their separate gains are not known.

### Dividing a cap

| Option | Verdict |
|---|---|
| Send only each datagram's size and time to one machine, and wait for its verdict | Exact, but two more tunnel crossings do not fit in a 20 ms link. Not built. |
| One fluid model of the queue on every machine | Its loss is independent of size, whereas a real full queue favours small datagrams, and the relays use that. Not built. |
| Each machine runs the real queue with a part of the capacity, in proportion to its offered rate | Built. |

60 calls of 2.5 Mbit/s over a cap of 100 Mbit/s, real processes, two runs each, alternating:

| | video1 on time | video2 on time | Audio latency p99, ms |
|---|---|---|---|
| One queue, one machine | 93.8%, 97.9% | 20.1%, 21.3% | 73.8, 69.2 |
| Divided among 4 namespaces | 85.0%, 79.8% | 24.0%, 25.7% | 74.6, 75.1 |

A key frame drains more slowly through a quarter of the capacity, and we take that to be the cause of the difference. So the
threshold moved from 100 to 150 Mbit/s, and smaller caps stay exact.

### Rehearsals

herding_audio scaled down, at the density of the full run on 512 cores. Both were invalid.

| Machines | Callers | Audio on time | Emulator lateness p99 | Cores per 1,000 callers |
|---|---|---|---|---|
| 14 of 2 cores, calls dealt in turn; 9 to 22% steal | 3,500 | 8.4% | 3,076 ms | Saturated |
| 4 of 8 cores with `attached-callers`, and 3 for transit | 4,000 | 84.3% | 490 ms | Load generator 2.0 to 2.6, emulator 1.6 to 1.8, relay 1.0, the VMs' network 0.5 |

The lab costs nearly four times as much as the relays that it measures.
With multiplexed callers ([emulator.md](emulator.md)) the second rehearsal was valid and passed: audio 99.98%, machines 37 to
48% busy. The relays had also gained protocol fixes in between.

### Full size

| Scenario | Machines | Audio | Lateness p99: emulator, load generator | Busy | Steal of 5% or more |
|---|---|---|---|---|---|
| extra/herding_audio | 64 of 8 cores, 8 of 5, 16 of 3, and 3 for control | 44.3%; 95% bad windows | 519 and 21.8 ms, invalid | 61 to 84% | 30 machines, up to 17% |
| world_320 | 41 of 8 cores, and 3 for control | 97.8%; 14.6% bad windows; gap 4.6 s; video0 77% | 9.4 and 14.2 ms, invalid | 48 to 77% | 7 machines, up to 20% |

The earlier failures did not recur: all 32,000 calls were admitted and checked, and no emulator lost a datagram by itself.

**The rehearsal did not predict the full run.** It had the same callers per machine, but 7 peers instead of 90. At full size
about 1.5 cores of each edge machine went to neither relay, emulator nor load generator, against 0.3 to 0.5, which we
attribute to the packets of 90 tunnels; we did not count them. Audio was already at 42% before the event. Callers' links then
carried 4.6 bytes per payload byte against 2.1, so repair of lateness adds load and sustains it.

world_320 is worse than on 110 machines (99.72%), with 39% of the cores and a later protocol; we cannot separate the two. Its
latency p99 was 230 to 320 ms throughout, and the flows with the most loss end in the busiest region, whose machines ran up
to 43 ms late.

**Not tried:** both relays of a plane on one machine, a longer hold for the datagrams of standbys, rate reports only to the
machines that use a link, and twice the cores. A valid run seems to need machines that are under half busy.

## Third round: what saturates

**Problem.** On 84 machines, none over 66% busy, world_320 delivered 85% of its audio with the emulators 102 ms late, and the
relays logged 3,758 failed load reports.

We sampled every thread and interface during runs. All figures are from real processes on 8-core VMs, with multiplexed callers.

| Run | Valid | Busiest machine |
|---|---|---|
| One plane (40 relays, an eighth of the calls) on 8 machines | Yes | Relay worker 71%, the emulator worker with the tunnels 76%; 1,700 packets/s out |
| The same with a 0.5 ms hold, to imitate many tunnels | Yes | 7,500 packets/s; the VM's network took 1.0 cores instead of 0.5 |
| bedd0f7, first 21 s of world_320 on 84 machines | Yes, barely: load generator 8.4 ms | Its only load thread 85%, relay worker 81%, 6,600 packets/s |
| With the changes below, all 60 s on 83 machines | Yes: 5.8 and 2.8 ms | Load threads 47%, emulator workers 33%, relay worker 72%, 4,200 packets/s |

**We did not reproduce the collapse.** What we found is that three single threads of the eight machines of the largest region
ran at 70 to 85% before any fault, on hosts with up to 23% steal. We take it that one of them saturated in that run, which
a machine's mean does not show. Our first guess, that the VMs' network thread saturates, was wrong: it stayed under 55%.

| Cause | Change |
|---|---|
| Thread counts followed the mean machine, and the busiest has twice its load. All tunnels shared half of the workers. | Size for twice the mean, and spread tunnels over all workers. |
| Round robin over 81 machines put relays of four planes on each, so every tunnel was busy. | A grid of planes and regions: trunks to about 17 machines. |
| Datagrams within a region have no delay in which to wait, and took 1,400 writes/s per tunnel. | At least 3 ms between writes: 330. |
| Rates of divided caps went from every machine to every other, 50 times a second. | Machine 0 sums them. |
| Standbys put a few datagrams into every tunnel. | Past 32 machines, a sparse tunnel waits for the whole delay. Not measured alone. |
| Calls were handed to participant 0's or 1's machine by index, and interleaved groups gave half of the machines every caller. | By hash. |

**The failed load reports are no symptom.** A relay logs one whenever the error changes: three while the control nodes start,
one or two when the scenario kills the leader, and about three at shutdown. A healthy run has about eight per relay.

**The product's reaction against the lab's own load.** When the lab is late, the mesh of that time sent three to four times
as much, which kept it late. world_mobile on 3 saturated machines had 5.1 trunk bytes per payload byte and 7,137 relay pairs, against 1.7
and 2,523 on 12. The full herd, before the rate controllers were replaced, had 5.9 on trunks and 7.7 on access links,
against 1.6 and 1.8 at an eighth of its size afterwards; each machine then wrote 12,500 times a second.

**What remains is the VMs' network.** With idle workers, a busy tunnel between some pairs of machines stalls for 30 to 400 ms every few
seconds, from about 90 Mbit/s on, while other pairs carry 200 Mbit/s without any. BBR and Reno did equally badly, in two runs
each. Three of six runs of an eighth of the herd were valid. Scale-out with four relays on
four machines gave 500 calls on one set of machines and 900 on another, so the benchmark keeps each plane on one machine.

### Early runs of the third round

On 8-core VMs.

| Scenario | Code | Machines; highest steal | Valid | Result |
|---|---|---|---|---|
| world, world_mobile, twice each | Old controllers | 3; 4% for world_mobile | No | Machines over 89% busy, and audio collapsed |
| world_mobile | Old controllers | 8; 9% | No, 10.6 ms | 6.5% bad windows |
| world_320 | Old controllers and packet path | 83; 23% | Yes | 0.30% bad windows, gap 1,057 ms, video0 88% |
| Full herd | The same | 84; 16% | No, 1,478 ms | Audio 27% |
| world_mobile, world | New access controller | 12; 24% | Yes | 0.37% and 0.011% bad windows |
| An eighth of the herd, with caps applied by one machine | The same | 12; 14% | No, 93 ms | 54% bad windows |
| An eighth of the herd with divided caps, six runs | Both new controllers | 12; 13% | Three | 2.5, 4.1 and 6.9% bad windows in the valid ones |
| Scale-out on 4 and on 16 relays, a plane per machine | The same | 3 and 9; 12% | Yes | 260 calls per relay in both |
| Power loss at 30% of the cores, a relay per machine | The same | 12; 3% | Yes | Gap 257 ms |
| The same at 50% | The same | 12; 18% | No, 96 ms | Gap 242 ms; tunnels of over 300 Mbit/s stalled |

The full herd no longer multiplies its traffic when the lab is late: 1.8 trunk bytes per payload byte against 5.9, and 93% of audio
against 27%. It is still invalid. Its latest machines were 33 to 58% busy, which points to the tunnels again. Every valid herd misses
its expectation of 2% bad windows, and we did not find out why.

### Last runs of the third round

**The full mesh.** `world_320.toml` (320 relays, 5,250 calls) on 64 relay machines and 3 control machines. Every run was valid and met
every expectation. The relays used 56 cores, the emulators 49 and the load generators 40.

| Run | Bad windows (target 0.1%) | Audio on time | Longest gap | Complete frames: video0, video1 | Steal: mean, highest |
|---|---|---|---|---|---|
| Seed 101 | 0.070% | 99.993% | 492 ms | 99.0%, 92.7% | 8%, 31% |
| Seed 102 | 0.272% | 99.979% | 591 ms | 99.0%, 94.5% | 7%, 36% |
| Seed 103 | 0.104% | 99.992% | 686 ms | 98.9%, 93.5% | 7%, 28% |
| Seed 101 with `relay_workers = 2` | 0.018% | 99.997% | 421 ms | 99.5%, 97.7% | 8%, 29% |

The scenario gives each relay one worker, and those of the largest region, with 300 video callers each, run close to its limit.
`world.toml` and `world_mobile.toml` are valid on 12 machines, without multiplexing.

**A herd.** `extra/herding_audio.toml` on 91 machines, of which the 24 transit machines have 3 cores. Neither run meets its expectations.

| Herd flows | Valid | Bad windows | Audio on time | Longest gap | Steal: mean, highest |
|---|---|---|---|---|---|
| 60,000 | No: emulator 72 ms late, with about 380 Mbit/s in a machine's tunnels | 48% | 93.3% | 17.6 s | 4%, 20% |
| 30,000, with half the caps | Yes | 4.7% (at most 2% expected) | 99.70% | 307 ms | 6%, 30% |

**Scale-out.** `bench/scale_out/scale_out.py generate --relays N` prints a scenario that adds calls with one video layer in steps, up to 320 per
relay, and `summarize report.json` evaluates it. Full quality is at most 0.1% bad windows and 99% complete frames, in every step so far.
Each machine ran two relays of one worker, which form a plane, and their callers, so media did not cross machines. All runs were valid, with
up to 10% steal, and no step had a bad window.

| Relays | Calls at full quality, per run | Per relay |
|---|---|---|
| 4 | 1,280 and 1,280, the last step | At least 320 |
| 8 | 2,560, the last step, and 2,080 | At least 320, and 260 |
| 16 | 4,480 | 280 |
| 32 | 8,320 | 260 |

So 32 relays reach at most 81% of linear, against a goal of 85%.

**Power loss.** `extra/power_loss_rated.toml` on 12 machines, with 1,700 calls and relays at about half of their cores. The control leader's
machine and one with two of the eight relays lost power together. Both runs were valid, with up to 12% steal, and lost no admission. The
longest gaps were 207 and 243 ms, with 0 and 0.06% bad windows.

## Fourth round: why real runs had bad windows

### The herd: the product, not the machines

`simulate` had never been given the same file. It showed 11.4% bad windows at 1/32 of the size, and 0.8% and 4.5% at an eighth with 4
and with 32 edge relays. All loss lay in the 0.7 s after the onset. Counting packets by kind, per region pair and 50 ms, gave the cause:
the duplicates of a suspect path all took one backup, 1,420 packets per 50 ms on a link that holds 570, while the other two
detours had 300.

Simulated at 1/64 of the size, three seeds. The figure is the bad share of the one window with the onset, so four times that of a whole run.

| Change | Bad windows, % |
|---|---|
| None | 12.5, 12.8, 14.1 |
| New packets queue behind the replay, at 1.25 times the rate. This was our first guess. | 8.9, 14.1, 23.2 |
| No link copies | 15.5, 11.8, 18.0 |
| No duplicates around an overloaded transit hop | 6.9, 10.3, 10.3 |
| **Duplicates spread over the backups** | 6.7, 2.3, 4.4 |
| **That, with the two changes above it** | 0, 0.5, 1.6 |
| All four, and no headroom for audio in the pacer | 0, 0.2, 1.1 |

Two more causes showed at other sizes. Replay at a third of the rate took 1/32 of the herd from 16.7, 8.9 and 18.4% to 0.3, 0.2 and 4.9%;
choosing the detour per packet instead of per flow gained nothing. And after an offload the detours were untested, so they duplicated
their flows onto each other. Without that, four planes of the herd went from 12.8, 0.04, 0.15 and 0% to 5.7, 0, 0.02 and 0.02%, and missed a quarter
as much audio. Skipping the second replay of a hop that turns from overloaded to suspect changed almost nothing.

### world_320: stalls, not load

A simulated cut of the scenario (64 relays, 840 calls, the brownout and the crash) had no bad window with the busiest region's CPU limited to 75,
110 or 150%, or with stalls of 10 to 150 ms. It has a quarter of the callers per relay, and that hides three causes. We did not
have the earlier runs' records, so their shares in those runs are not known.

| Cause | Evidence | Change |
|---|---|---|
| After a stall, the burst overflows a relay's socket, and the kernel drops audio and video alike. | [cpu-overload.md](cpu-overload.md). Real runs with a tunnel stall of 200 ms lost 12 to 18% of their video frames, and a small simulation 0.3%. | 16 MiB buffers; `socket_drops` in the report |
| A relay took that burst for an overload, and shed whole calls for 1.5 s. | Real scale-out runs. Simulated with 900 callers per relay and one stall of 200 ms: 43 and 59% bad windows. | The same journal |
| The tunnels stall, and a path of 250 ms has no time for that. | In the rehearsal below, six of the twelve worst seconds had no event, and each hit one or two planes. | Placement |

Paced TCP between six 2-core VMs, 24 s per setting: at 40 and 80 Mbit/s on all 15 pairs, no delay exceeded 55 ms. At 200 Mbit/s, two of nine
pair runs stalled in both directions, for 64 and 144 ms. The sample cannot rank one connection against four, or writes every 3 ms against 16. In the lab at
330 Mbit/s, flushing a tunnel at 40 KiB instead of every 10 ms still stalled in three of four runs, so it was not kept. Forwarding through a third
machine was not built: it doubles the bytes, and the busiest trunk has only 7 ms of delay to hide it in. So each pair must stay under about 100 Mbit/s.
In the brownout the largest region sends most of its traffic through its neighbour, so the two now share their machines.

The grid had also given the largest region's machines four more regions. Rows are now filled by estimated load.

### Scale-out

The load now rises steadily, calls are audio only, and each relay has a machine, so all media crosses machines. Video would need 330 Mbit/s per pair at half of
a relay's capacity.

Placement by reservations does not scale: a slow relay has the fewest, so whenever its load dips below saturation it gets every new call of its
region. Real relays gained up to 280 callers in a second, against a mean of 25. Simulated, with 12 relays of which one is stalled 35% of the time, one seed:

| Placement | Calls before the first window without full quality | Worst window, % bad |
|---|---|---|
| By reservations | 5,109 | 3.7 |
| By expected CPU load | 4,751 | 1.6 |
| **That, and at most the spare CPU's callers between two reports** | 5,036 | 0.7 |

So it does not raise the capacity, but it lessens the overshoot. Load is nearly flat above 0.7, where batches grow, so admission still creeps up to overload.

### Rehearsals

Real processes on 8-core AMD EPYC VMs, before the changes for bursts, replay and untested detours.

| Scenario | Machines; highest steal | Valid | Result |
|---|---|---|---|
| 1/32 of the herd | 2; 1% | Yes | 7.7% bad windows |
| Scale-out on 2 relays, audio | 2; 7% | Yes | 1,262 calls |
| The same with a video layer | 2; 8% | No, 122 ms | 380 calls, until a tunnel stalled |
| world_320 | 25; 7% | No, 15 ms | 1.35% bad windows. Machines were 72% busy, with 200 Mbit/s per pair, and their 13 relays ran at nice 10 and starved. |
| Half of herding_audio, both edge relays of a plane on one machine | 25; 35% | No, 51 ms | 34% bad windows. The halved cap is below 150 Mbit/s, so one machine had to apply it to 1 Gbit/s. |
| Scale-out on 10 relays, placed by reservations | 10; 18% | Yes | Bad windows from the start; 7,346 calls admitted, 15% bad windows in all |
| The same, placed by CPU load | 10; 6% | Yes | 4,747 calls, until a tunnel stalled for 200 ms; 8,147 admitted, 9% bad windows in all |

The report of a third scale-out run, on 4 relays, was lost.

### Final runs

[The summary](#summary-for-020-and-021) has their figures. They ran once each on eee2771, which lacks the later fixes of the search budget and of
copies on narrow access links.

| Run | Lateness p99: emulator, load generator | Notes |
|---|---|---|
| world_320, three seeds | 4.3 to 4.4 and 2.0 ms | The eight busiest machines were 41 to 51% busy. In two runs, 36 of 42 and 33 of 37 bad windows were flows through Australia Southeast-2 as it crashed; we did not trace them. |
| herding_planes | 5.3 and 3.4 ms | All 3,051 bad windows lay in the second of the onset, and 44% of them on two planes. One of those had 16% steal and ran 15 ms late. |
| Scale-out on 4, 8 and 16 relays | 2.1 to 5.1 and 1.4 to 3.0 ms | They admitted 3,687, 6,187 and 12,468 calls, with longest gaps of 2.9, 6.2 and 11.7 s. 4 and 8 relays had full quality again at the end, with 3,631 and 6,061 calls. |
| Scale-out on 32 relays | | It played to its end, but the machines had to be released before their records were gathered. No report. |

herding_audio and the power loss were not run again. herding_planes exists because only 8 of herding_audio's 32 edge relays per region have a trunk to each transit region, which
concentrates the detours on a few machines and tunnels.

Scale-out misses its goal for two reasons, which one run per size cannot separate. The four relays happened to get fast machines without steal, and the slowest machine
of the 8 and the 16 had 87% and 70% of their slowest one's speed, before steal. And the product lets its first relay that saturates lose audio, at loads which the mesh later carries
whole. Tunnels carried about 190 Mbit/s and stalled for up to 330 ms, which may be what starts those episodes. Not tried: pairing audio, or refusing calls, before the first overload.

## Summary for 0.2.0 and 0.2.1

Real processes with `--multiplex-callers` and `attached-callers`, on 8-core AMD EPYC virtual machines. Their network is a user-space tunnel,
which can stall for 200 ms when a pair of machines exchanges over 100 Mbit/s. No run below had a violation, and all were valid unless marked. The full mesh and the herd ran on 0.2.0.

**The full mesh.** `world_320.toml` (320 relays, 5,250 calls) on 56 relay machines and one control machine. The eight fastest, by a test just
before each run, had `relays=Australia East+relays=Australia Southeast`. Every expectation was met, and every target except for two falsely degraded
calls with seed 301. The relays used 49 cores, the emulators 45 and the load generators 30.

| Seed | Bad windows (target 0.1%) | Audio on time | Longest gap | Complete frames: video0, video1 | Steal: mean, highest |
|---|---|---|---|---|---|
| 301 | 0.037% | 99.997% | 431 ms | 99.9%, 99.1% | 4%, 13% |
| 302 | 0.033% | 99.998% | 440 ms | 99.8%, 98.3% | 5%, 17% |
| 303 | 0.004% | 99.999% | 268 ms | 99.8%, 99.2% | 5%, 17% |

**A herd of 60,000 audio flows.** One run of `extra/herding_planes.toml` on the same machines, with 5% steal and at most 26%. A machine ran both edge relays
of a plane and transit relays of other planes, so the detours crossed machines and the direct path did not. Every expectation was met: 1.19% bad windows, 99.86% of audio on
time, a longest gap of 330 ms, and at most 5 moves of a flow. That misses the targets of 0.1%, 99.9% and 4 moves. `extra/herding_audio.toml`, which
has the same calls on a third of the relays, has had no valid run on these machines.

**Scale-out.** `bench/scale_out/scale_out.py generate --relays 16 --last-callers 2400` prints a scenario whose audio callers rise for a minute, and
`summarize report.json` evaluates it. Each relay had one worker and its own machine, with up to 37% steal. One run each, before trunk headers were compressed
and busy relays stopped their redundancy:

| 16 relays | Calls before the first bad windows | Most calls in a window without any | Admitted |
|---|---|---|---|
| As eight separate pairs, two of whose runs were invalid | 9,737 | 9,753 | 9,793 |
| As one mesh | 6,955, or 71% (goal 90%) | 9,299 | 9,475 |
| As one mesh of 0.2.1 | 9,354 | 11,693 | 14,956 |

The mesh's first bad windows are those of its most disturbed host. Set `capacity_callers` on such hosts.

**Power loss.** With 4,500 audio calls at about half of the CPU, four of those machines lost power together. The longest gap was 927 ms, with 1.3% bad
windows and no lost admission.

## Tunnels, shared caps and clocks

Each machine has an emulator, and one TCP tunnel joins each pair. A datagram carries its due time through the tunnel, so the
real network's delay is hidden inside the emulated one, as is the time that it waits to share a packet with others. Where
the emulated delay is too short for that, the excess counts as the emulator's lateness. Between the relays of one region
it is a few milliseconds.

All relays of two regions still share their cap. One machine applies a cap below 150 Mbit/s, or one with `queue_packets`
or `competing_flows`. Any other is divided: the emulators learn each other's offered rates every 20 ms, and each runs the
queue with its proportional part of the capacity, or with all that the others leave. Near such a cap a burst waits longer
than in one queue, and a machine that offers under 240 kbit/s does not see the queue.

Both callers of a call run on one machine. Latency, the deadline check and gaps are therefore measured on one clock, and
**no error between machines enters them**.

The error only shifts when a machine plays an event, and moves delay from one direction of a link to the other. Once a
second, each machine reads machine 0's clocks eight times and keeps the exchange with the shortest round trip. Whatever
the asymmetry, that offset is right to within half the round trip. `machines.clock_error_bound_ms` in the report is the
largest such bound, plus the change since the previous measurement; two machines differ by at most twice that. Relays'
wall clocks are corrected by the same exchange, so the machines need no NTP.
