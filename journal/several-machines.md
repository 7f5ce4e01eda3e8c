# Scenarios on several machines

**Problem.** `world_320.toml` does not fit on one machine. The machines' clocks differ by tens of milliseconds, the
checker decides a 400 ms deadline, and no agent or remote shell is allowed.

## Decisions

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Where do callers run? | Both callers of a call on one machine, so no clock error enters any latency. | With their regions' relays: every latency would carry the clock error, and `violations.late` could not be exact. |
| Where do relays run? | Round robin. | Whole regions per machine hides the real network better, but the first of 40 Zipf regions has 23% of the calls. |
| Who applies a cap? | One machine per link direction, at the price of a second tunnel hop. | A share of the cap per machine would punish the uneven splits that routing is meant to find. |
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
