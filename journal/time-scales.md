# Naming the time scale

**Problem.** `search-faults --clock-faults --first-seed 30001 --seeds 4000` had 5 seeds with late packets and 81 with an audio
gap (simulated). In the four late ones that were read, a relay rebooted with a wrong wall clock while its trunks were cut or slow.
Callers still reached both it and a running relay, and compared times from the two. Most gaps were calls on a relay whose interval
was wider than the deadline ([restarts](clock-restarts.md)).

**The observation.** The rebooted relay cannot know that its clock is wrong, but everyone can know that two clocks have never been
compared. That needs no decision about which one is right.

## Options against late packets

Only the last was built.

| Option | Verdict |
|---|---|
| Distrust the wall clock if a state file from an earlier boot exists | The file says nothing about the clock, and an empty disk or systemd's runtime directory has none. After a reboot of the whole mesh, no relay would ever be ready. |
| Mark a relay as provisional until all its seeds have answered | One dead seed leaves a new mesh provisional for good, and a timeout reopens the hole. |
| Hold a trunk back until its clocks are compared | It costs a round trip on every trunk that a failover opens, and misses callers that are attached to both sides. |
| Callers compare scale ages in their reports | Media would wait for the first report, or go unchecked until then. |
| A tag in the packet's epoch | It takes bits from the nonce, and a short tag collides. |
| **The scale's ID as associated data of the seal** | Chosen: per packet, no bytes and no waiting. A receiver tries the scale of the previous packet first. |

## Options against wide intervals

| Option | Verdict |
|---|---|
| Callers move to a precise relay | Not built. They already sample one outside their region, and its round trip is the width. |
| The relay's own clock as a second scale | Not built. It covers only callers that share a relay, and needs a negotiation. |
| **The receiver offers its own clock** | Chosen. A reading that arrives is a lower bound on that clock for ever, less the drift, so it needs no echo and no wall clock. |
| **Samples do not expire while a relay is wide** | Chosen, for paths whose round trip is too long for offers. It is sound only because each generation has a new ID. |

Relays now schedule by the early edge of a wide interval. With the midpoint they would drop the first offers as expired.

## Results

Simulated. The 87 failing seeds were replayed after each step.

| Step | Seeds that still fail | With late packets |
|---|---|---|
| Before | 87 | 5 |
| IDs and offers | 37 | 0 |
| Samples kept, and a scale dropped when the primary leaves it for another time | 17 | 0 |
| Both started by any wide relay, not only by the primary | 13 | 0 |

| Whole search | Failing | Late packets | Audio gap |
|---|---|---|---|
| Seeds 30001 to 34000, before | 87 | 5 | 81 |
| The same, after | 25 | 0 | 18 |
| New seeds 50001 to 54000, after | 28 | 0 | 25 |

`extra/reboot_while_cut_off.toml` had 56 late packets and has none. `extra/calls_on_wide_clock.toml` delivered 5% of its audio and
delivers 100% (three seeds each).

Of 21 remaining seeds that were traced, 7 have no caller wider than 80 ms, so clocks are not their cause. Most others have calls that
started while their relay was wide, on links with round trips of 350 ms or more.

## What failed

| Wrong guess | How it showed | Change |
|---|---|---|
| Offers are needed only when the primary is wide | Local callers stayed on a precise relay 470 ms of round trip away, because packets through their own wide relay looked late (seed 33408). | Any wide relay starts offers. |
| The wait for baselines can count from the start | Found by reading. A relay whose network came up late believed its wall clock as soon as one seed without a baseline answered. | The wait starts again when it joins. |
| A relay that joins a scale without an ID can name it at random | Real processes, three regions in a line, the middle one of release 0.1.0. The outer ones never learned each other's ID, and 14 of 14 new calls between them had no audio. | Such a scale has a fixed ID, the lowest. |

## What remains

A relay that no answering neighbour has a baseline of sees what a new relay sees, and must trust its wall clock or give up long
calls. If a neighbour with a baseline answers after the wait, the error could be found, but is not. Relays that took their time
from it would confirm it again, so the withdrawal would have to spread. The search has not produced this case.

By then the neighbours have also recorded baselines of the wrong clock, which would confirm it again. Two remedies were worked
through on paper, and neither was built:

| Option | Verdict |
|---|---|
| The relay claims no precision for some time after it assumes its wall clock, so that no baseline is recorded | A new relay that reboots with a wrong clock during that time has no baseline. It exchanges one undetected case for another. |
| The relay keeps each neighbour's first baseline, and ignores later ones | Nothing refreshes that baseline, so its error passes 5 ms after 50 s and can no longer confirm a repaired clock. A correct relay whose route changed during the outage would stay wide. |

A sound remedy needs probes to state which start of a relay a baseline was measured in, and which intervals depend on an assumed wall clock.
