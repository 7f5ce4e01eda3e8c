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

## Where it stands on real processes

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

## Hellos and TLS streams

Limits per source address were rejected: addresses are forged over UDP and shared behind a NAT. Hellos are limited by their
bytes and by their credential, checked before any cryptography and counted only once authentic, so neither a replay nor a
forgery locks out the ticket's holder. A full TLS listener evicts an unauthenticated stream of the address that has the most.
