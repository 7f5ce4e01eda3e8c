# Mesh time across restarts

**Problem.** A relay that restarted with a wrong wall clock, and had only distant neighbours, trusted that clock. Its
callers got up to 1,981 late packets. Widening its interval after every restart stopped all audio after two distant
restarts ([mesh time](mesh-clock.md)).

**What is provable.** A clock error of *e* and a route change of +*e* and -*e* in the two directions give identical
timestamps. Only three things separate them: a monotonic clock that kept running, a neighbour so near that causality
bounds the error, or an assumption about the routes or NTP. So a process restart can be proven, and a reboot cannot,
except at the cost of a round trip.

## Options

The rejected ones were worked through on paper, not built.

| Option | Verdict |
|---|---|
| A state file with the boot ID | Chosen for process restarts. No assumption, and it covers a restart of every relay at once. |
| Neighbours hold that offset instead of a file | Fails when all relays restart together, and adds nothing for a reboot. |
| Causality alone after a reboot | Safe, but a routine reboot would cost a round trip of the deadline for good. |
| Recover the offset from the remembered delays | Tight whatever the wall clock shows, but a swap of 120/40 ms to 40/120 ms during the outage would make a *correct* clock 80 ms wrong. |
| The hull of that offset and the wall clock | The reproduction's own route change, 30/30 to 330/3 ms, is opposite in its two directions. During the outage it puts the hull 27 ms off. |
| **Use the remembered delays only to test the wall clock, and causality for the rest** | Chosen for reboots. It fails only if the routes mimic the error to within 50%. |
| Refuse callers until a running relay answers | A relay cannot tell a reboot from a first start, so an isolated region would never start. |
| Let relays with a synchronized kernel outrank the others | One such host in a fleet whose daemons do not set the status would widen the whole mesh hop by hop. The kernel's state now affects only its own relay. |

Widths no longer add up, because a baseline returns the relay's *own* former estimate and not its neighbour's interval.
The age of the time scale replaced the vote weight of established clocks: two relays of a region that reboot together
confirm each other within 0.5 ms, long before a distant relay answers. For the same reason a relay with no state now waits
1 s.

Reading the old rules with this in mind found two more holes, both closed: a second step into a wide interval was
trusted, and so was a stepped wall clock on joining a new generation.

## What failed

| Wrong guess | How it showed | Change |
|---|---|---|
| The smallest bound ever seen on the wall clock stays valid | While a link went from 330 to 110 ms, one probe took a delay in between and matched the baseline. The interval shrank to 49 ms around a time 90 ms wrong, with no late packet to reveal it. | Two probes in a row must match. |
| The least delays of 20 s are a good baseline | After a route change 4 s before a reboot they mixed two routes, and a correct relay stayed 228 ms wide. | The last four probes are kept too: 10.4 ms. |
| Four probes suffice | With 90 ms of jitter they confirmed clocks 21 and 46 ms wrong (seeds 21764 and 20208). | The jitter is added to the bound. |
| The start-up wait can be measured on the clock | A relay that was paused at its start was ready as soon as it resumed (seed 1098). | Only running time counts. |
| A new sender epoch means a restart | Callers that heard two disconnected relays an hour apart switched time scale, and so epoch, every second. Each epoch reset the loss count, so half the audio was lost while `connected` (seed 20444). The duplicate filter was blamed first, wrongly. | Losses count across an epoch whose sequence numbers continue. |
| Any older scale is worth joining | A fuzzed probe with an old scale and an interval of 1.7 s spread that width over the whole mesh. | Intervals over 1 s are not joined. |

## Results

Real processes, one run each: no late packet in `restart_after_clock_step.toml`, `region_restart_after_clock_step.toml`,
`extra/restart_with_wrong_clock.toml` and `extra/reboot_with_wrong_clock.toml`, nor in two runs of `two_disputed_clocks`.
Simulated, the two `extra` scenarios failed on 10 of 10 seeds before and on 0 of 20 now.

`search-faults --clock-faults`, 4,000 new seeds for each version (simulated):

| Version | First seed | Seeds with late packets | Seeds with an audio gap |
|---|---|---|---|
| One probe, delays of 20 s | 10001 | 7 | 123 |
| Two probes, recent delays too | 20001 | 10, at least 2 of them through jitter | 110 |
| With the jitter charged | 30001 | 4 | 98 |

In each of the last four, a rebooted relay became ready before any older relay had answered. Of the 103 failing seeds of that
run, 11 have no reboot. In the first run, the 18 such seeds delivered the same audio, to within two points, with correct
wall clocks. Which seeds are late moves with unrelated changes: a later run of seeds 30001 to 31000 had one more, of the
same kind.

Late packets were left after a reboot with a wrong clock while no running relay answered. Most audio gaps were calls on a rebooted
relay whose only neighbours were over 350 ms of round trip away. [Time scales](time-scales.md) addresses both.
