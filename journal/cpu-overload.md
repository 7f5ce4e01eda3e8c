# CPU overload

## The problem

Real processes at bedd0f7, with the lab on time, one run each:

- 40 relays on one core, 80 to 92 calls: after one stall of 1 s, audio fell from 100% to between 0.1 and 51% and stayed
  there. Sessions quadrupled, detours reached 37,000 a second, and path search took 39% of the CPU. Removing any one of
  callers' searches, detours or 95% of the search budget ended it within 10 s. Removing copies did not.
- Audio alone at 168% of the CPU: 15% on time, and 5 to 18% after the return to 105%. A smaller socket buffer did not help.
- The crash of one of four relays at 68% load gave a gap of 6.6 s, and the restarted relay got no caller back.
- The load measure read 0.1 on a saturated core, so 91 of 100 calls were admitted into a collapse.
- One hello replayed 200,000 times a second took other calls to 68%. 4,200 idle TCP connections locked out TLS callers.

## Reproducing it in the simulator

The CPU model came first, with the protocol unchanged. Three seeds each:

| Scenario | Result |
|---|---|
| 40 relays, 92 calls, each limited to a load of 150%, one pause of 1 s | 100% before; 1.4, 2.8 and 0.8% from 15 to 25 s after |
| The same at 70 to 130% | Recovers within 15 s |
| `cpu_overload` | 0.03 to 2.3% on time, no whole call |
| `cpu_faults` | 41 to 77% of calls whole after the pause |

The model has no shared core. A limit per relay needs 150% because batching absorbs much of it, and only the busiest relay
has that load.

The first fit, before the packet path was rewritten, gave 53 µs a pass and 17 µs a sent message, and nothing for received
messages or packets, because their counts are nearly proportional. The second gave 113 µs a pass, 1.9 received, 6.9 sent,
2.2 a packet, 0.24 a searched link, 59 a handshake and nothing per byte (84 to 110% of the measured time). The table moves a
little from packets to bytes and sent messages, which fits as well (86 to 111%). The cost of a pass varies most between hosts.

## Steps

Whole calls in the overloaded window of `cpu_overload` (35% required, target 50%). "One pair" is the same with one relay per
region and 500 or 600 calls. Rows are cumulative, one run per figure. Rows with several changes were not separated further.

| Change | Simulated | Real |
|---|---|---|
| Recovery budget, early expiry, shedding by the queue's growth, callers stop | 0% (12% on time); 54% with 400 calls | 0% with 400 calls |
| Link timeouts allow for the socket's backlog | One pair: 0 to 8% | |
| Four levels per rank, one rank for both directions, ranks frozen while shedding | One pair: 19% | |
| A pause after each cut; restores count before their load shows | One pair: 45%; full: 13% | 0% |
| Deferred acknowledgements, fewer reports and heartbeats | 55% | 11% |
| Full batching while shedding; second calibration | 52% | 14% |
| Batches of 6 ms; a CPU cut no longer reverts new ranks | | One pair: 26, 34, 39% |
| Later cuts ignore growth; restores on a shared core | | One pair: 0, 22, 34, 41, 42, 44, 48, 49% |
| Later cuts need no unbroken growth | 43, 48, 51% | 0, 1% (from here with the SDK's sockets) |
| No rendezvous, urgent reports or prompt acknowledgements | 47, 49% | 0, 14% |
| A new limit is announced at once | 55, 55, 63% | 0, 18% |
| Cuts deepen as the queue nears the deadline | | One pair: 26, 40, 44, 52, 54, 58%; full: 18, 19, 33% |
| Saturated until shed calls resume | 65, 65, 68% | |
| Later cuts start at 4 times the usual delay | 62, 62, 63% | 32, 39% |

The first row alone took the 40-relay simulation from 1% to 100%. In `cpu_faults` the worst flow after the pause was 81 to 97%
until a handshake was charged for the messages that follow it and the bucket's depth followed its rate: callers had opened
ten sessions each.

## The first design on real processes

- `cpu_overload` misses its target, and sometimes its expectation. With all relays on one machine: 34 and 44% in valid runs, and
  41, 42, 49 and 50% with a late emulator. The full-size runs in the table had a machine per relay. The same calls cost 0.33 to
  0.63 cores there, so one relay was at 200% while another had room, and only 27 to 100 of the 100 late calls were refused.
- Two things remain between that and the simulator. A real worker gets about 85% of its budget, because each stop and
  continue wakes all five threads. And the figure is the lowest level in 10 s: audio on time is 43 to 58%, but each slow moment of
  the host forces a cut.
- 40 relays on one core, paused for 1 s: 99.99% or more from 15 s after, in 9 runs on 3 seeds with 92 to 114 calls.
- `search-faults --cpu-faults`, 4,000 seeds: no violation, and 8 seeds with a gap or under 98%. Two showed that a stall
  suppressed callers' searches for 10 s, which is fixed. Four have a relay at a load of 600%. The other two were not diagnosed.
- cgroup throttling was not tried, only signals and competing processes.

## What failed

- **The first design ignored what a shed call costs.** Its reports, heartbeats, acknowledgements and standby links were 40% of
  a carried call, and more once audio expired in the queue: every caller then saw silence, published its location and
  reported each change at once. A relay sent 1,000 to 2,000 control messages per 60 ms while it carried 4% of its calls.
- **Probes.** Acknowledgements waited in the relay's socket, so both ends of every link probed every 20 ms. Sending then starved
  receiving.
- **A backoff after a failed restore** (2 to 16 s) would stop boundary calls from flapping. But a quota is invisible until it is
  reached, so only a restore shows that it has risen, and recovery must take under 3 s.
- **Judging later cuts by growth.** A host that was slow for 200 ms halved the carried calls.
- **Restoring only below a load.** On a shared core the load never falls, and 4 to 8% of the calls stayed shed.
- **Not stopping a limited relay for an overrun under 1 ms** raised the worker's share of the budget from about 85 to 89%, but
  not the whole calls (0 to 66%). It was removed.
- Dropping old datagrams before decryption was not built. The sender would take them for loss and add repair, and most of
  the cost is in sending.

## Second design

A trace of each worker's 50 ms samples on real processes showed that the steady capacity at 170% was about 60% of the calls.
The figure was lost in transients: three cuts at the onset, restores that overshot, and deep cuts in slow moments of the host.
With `--multiplex-callers`, one machine of 8 cores plays `cpu_overload` validly in 50 s, which is faster than simulating it, so most
steps were measured on real processes.

Whole calls in %, real unless marked, one run per figure. Rows are cumulative. The packet path became cheaper meanwhile,
so the same percentage is a smaller quota in later rows.

| Change | At 170% | At 240% | At 300% |
|---|---|---|---|
| None | 45 (simulated 66) | | |
| Audio in pairs; the lowest queue delay of a sample; restores bounded by the CPU that the worker got | 53 (simulated 93) | | 0 |
| Batches follow the measured load, and the memory of that CPU goes; expired packets count as media | 73 | 42 | 2 |
| A cut deepens until it takes effect; faster restores | 62 | | 0 |
| Standbys are told; running timeouts are extended; 16 MiB buffers | 57 | 44 | 0, 0, 14 |
| Slower probes to an overloaded relay | | | 17 |
| A long stall's traffic is no evidence | 62 | | |
| Acknowledgements are deferred from the read, not from the arrival | 42, 57, 70 | 31 | 35 |
| Growth does not count after the first second, nor in a burst | 51, 57, 67 | 41, 46 | |
| Restores aim at a load of 0.85, not 0.9, with less gain; 350 ms between cuts | 63, 64, 65, 70, 81 | | |
| A shortage ends only without saturated samples; expiry counts as excess | 55, 67, 72, 73 | | |

- **Pairs** raise the steady capacity at 170% from about 60 to 80%, because most of the cost is per datagram. Parity of the sequence number
  picks the packet that waits, so the second access link adds no further wait.
- **Elastic batches expose a quota.** The first design forced full batches while shedding, so the load read 0.2 at 70% of the quota, and
  only a remembered CPU use and periodic probes could find the limit. A worker that spends spare CPU on small batches has a load
  above 0.7 near its quota, and needs neither.
- **The cliff at a queue of 150 ms.** A deferred acknowledgement was due 150 ms after the datagram's arrival, so behind a longer queue
  each datagram got its own. At 300% the queue then reached 1 to 2 s and lasted 4 to 5 s. It now peaks at 0.7 s and lasts 2 s.
- **Expiry hides an excess**, because expired packets are cheap. With 100 simulated calls at 550%, 3 of 12 seeds had 5% or fewer whole calls.
  Counting expiry left 1, and letting the counts of abandoned ranks fall left none.
- **A shortage that ends early** costs a second onset: one run refused only 89 of the 100 late calls, and another kept 47% whole.

The simulator lacked a socket as deep as the real one and the variation of costs (a standard deviation of 6% over 250 ms). Both were
added. It still lacks the cost of `run`'s signals, 0.02 to 0.03 cores, and longer slow periods of the host.

### What failed

- Ending the pairs every few seconds to test the quota: each test built a queue of 160 ms and shed calls.
- Draining the queue in 2 s instead of 1 s: 33% at 240%, and no whole call in 5 of 6 small simulations.
- Cutting from 35 instead of 50 ms during a shortage: 47 to 70% against 63 to 81%.
- Dropping datagrams older than 300 ms unread: callers got no acknowledgements and no notice, and the relay carried nothing (an invalid run).
- Announcing overload from a delay of 150 instead of 50 ms. With lossy callers and stalls of 100 ms it halved the bad windows
  (simulated, 3.3 to 1.7%), but real `cpu_faults` fell from 100 to between 97.5 and 99.8% under steal.
- Prompt acknowledgements of gaps during overload: no gain.
- Judging growth right after a pause. The socket then holds the peers' probes and copies, whose delay rises for half a second.
  Real relays shed most calls, and the worst flow of `cpu_faults` had 87 to 90%.
- Modelling the kernel's tick of 4 ms: small quotas then stopped a relay for 150 ms, which is an artefact of `run`.
- Stopping the links' own copies during a shortage. It carries more packets and fewer whole calls (simulated, 200 calls at 330 to 360%):

  | Loss | Whole calls with copies | Without |
  |---|---|---|
  | 15% on a trunk of 100 ms | 50% | 0% |
  | 15% on a trunk of 30 ms | 62% | 63% |
  | 10% on access links, trunk of 80 ms | 56% | 26% |
  | 5% on access links, trunk of 30 ms | 63% | 68% |

Four packets per datagram were not built. They would cost 60 ms, and the load would no longer tell whether single packets fit.

### Steal and cgroups

Two real relays with 300 audio and 220 video calls, 0.52 cores each. With 30% of the time stolen, no call was shed, but a 4 MiB socket
held only 40 ms and dropped 5 to 10% of the datagrams. With stalls of 100 ms, 16 MiB took bad windows from 5.3% (an invalid run) to 0,
and video0 from 71 to 96%. With stalls of 30 ms it took video2 from 28 to 79%.

In a real cgroup (v1, period 100 ms) at 170%, the relays were throttled in over 95% of the periods and still read a load of 0.5 to 0.8,
because they were idle at each period's start. All 100 late calls were admitted. The load now follows `nr_throttled`.
Throttled samples are also longer, so audio counted per sample seemed not to have resumed, and a relay refused calls for 15 s after the quota
was lifted. It is now counted per second. That run kept only 39% of the calls whole, through one cut 8 s into the overload; three others kept 98 to 100%.

### Shedding after a pause

In 1 of 5 real `cpu_faults` runs, two relays shed calls 0.6 s after the pause, and the worst flow had 93.7%. A rule that sheds no call for 1.5 s after a
pause passed 8 of 9 runs. In the ninth (83%) the relay cut 0.85 s after the pause, while its queue was draining: the time that comes with the
sample of a pause can be from before it, so the rule now starts with the next sample. That version has not run on real processes.

### Moving shed calls

If the overloaded relay picked the callers, several such relays could flood one sibling. So the destination decides: a standby
answers a shed caller's heartbeat with an invitation, paid from its recovery budget. That cured two open seeds of the fault search.
Two more needed callers to ask while an overloaded relay loses their audio without shedding it: 6 and 13 of 60 replays failed before, and none after.
In a fifth, two callers left the same black hole and kept addressing each other there (5 of 100, then 0 of 60). The sixth also
fails without its CPU event (2 of 60).

### Silent starvation in an overloaded lab

An invalid `control_faults` run had 4 such flows, all of calls in the burst after an election. They lost 6 to 25 packets at the start
of their counted time, which fits a load generator that opened them late: the SDK excuses the second after `wovenline_open_call`,
and the checker the second after the admission. That is the limit described in call-status.md, and nothing was changed.

## Hellos and TLS streams

Limits per source address were rejected: addresses are forged over UDP and shared behind a NAT. Hellos are limited by their
bytes and by their credential, checked before any cryptography and counted only once authentic, so neither a replay nor a
forgery locks out the ticket's holder. A full TLS listener evicts an unauthenticated stream of the address that has the most.

## Rules and goodput before release 0.3.0

A worker with a backlog compares two numbers:

- **Demand** is predicted for each priority limit, from the rates at which packets arrive and the cost that they have on this host.
- **Supply** is the CPU time that it gets while it has work. A quota shows only while it is exhausted, so a worker that sheds polls without
  sleeping for a tenth of the time. A few stalls in a row lower only the mean.

| State | What the worker does |
|---|---|
| No backlog | Restores flows whose predicted cost fits 90% of the supply. |
| Backlog | Sheds video and pairs audio until the demand fits. Sheds calls only if the queue would otherwise grow beyond 100 ms. |
| A backlog that does not drain | Sheds a tenth of its work, whatever the model predicts. |
| A queue near 100 ms or above | Also drops the packets of the newest flows until it is shorter, so that the older calls stay in time. Their senders continue. |

The response to a late relay costs CPU. These rules keep that from sustaining an
overload:

- Copies on a second route, detours, path searches, dials, handshakes and rendezvous draw on one budget per worker,
  which is filled from its spare CPU. As it empties, copies stop first and detours last. It holds at least 100 ms of
  work, unless the worker has a long queue, or pairs or sheds audio.
- A standby invites shed callers out of that budget, so they come at a rate that follows its spare CPU. They stay for at
  least a minute.
- A packet that can no longer arrive in time is acknowledged and dropped before it is routed.
- A link does not count time that its acknowledgements spent in the relay's own socket.
- A relay with a long queue tells its callers. They then start no search or copy, wait longer before they suspect it,
  and send fewer reports, heartbeats, probes and acknowledgements.

Two simulated relays per path, on six seeds. A load of 200% means half of the CPU time that they used without a limit.

| Fault | Audio on time, mean | Whole calls |
|---|---|---|
| A sibling's crash at a load of 200% | 97.8% | 81 to 100% |
| 350% for half a second | 97.8% | 67 to 85% |
| 240%, with a tenth of the time in stalls of 100 ms | 97.5% | 30 to 77%, and none on some other seeds |
| A sudden 300%, from 2 s of 10 | 78.7% | 46 to 76% |
| A sudden 400% | 60.7% | 0 to 53% |

Two real relays with 600 calls at 190%, on a saturated host, delivered 38 to 53% of the audio and kept 3 to 25% of the calls whole in three runs.
