# What the random-fault search found, and the caller's search for other relays

**Problem.** Promise 3 says *any* alternate path. The bundled scenarios passed, but in the first 1,000 random scenarios
(`wovenline search-faults`) 19 broke a promise. All figures here are simulated.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 136, 275, 792, 944, 357 | 2 s gaps, or no recovery, when a region dies | The one outside standby, chosen as the nearest, is cut off from the peer by that death | The relay search below |
| 507 | 6 late packets | An isolated relay restarted 300 ms behind and moved one caller's clock before the other's | `CallerClock` covers both times for 1.5 s |
| 1385, 1749 | No recovery after access delay rose to 320 ms and fell again | Reports expired on the peer's old round trip, which only a report could update | Reports ignore it |
| 1158, 2212 | A second gap after leaving a black hole | Each still sent to the other's old primary | Send first to a relay that is heard |
| 1827 | 8 s without audio | A working but distant primary in another region | Compare path costs while degraded |
| 4374 | 1 s gap | No standby while the home region was down | Keep two outside relays then |
| 314, 14006 | A dead link stays "usable" for 7 s | A resumed relay took its pause for a round trip | No samples across a stall |
| 2393, 11389, 16014, 16421 | Silent starvation: the status came 1.0 to 1.2 s late | Timers ran from arrivals, not from send times | Run them from send times |

## The relay search

Choosing the outside standby in advance on the route to the peer would cost no time, but a distant standby doubles its
round trip in the clock bound, and it does not cover two faults. So a caller searches when it needs to: it dials the
peer's relays and one relay per known region, sends reports through all, and promotes the one that delivers.

The hard part was the trigger, because an overloaded link looks like a dead one, and a search then adds attachments across
that link. The column on the right is the worst established flow of `overload_burst.toml` (at least 98% is expected). Other
code changed between the rows, and that scenario varied by itself from 71 to 99.5% meanwhile; about 20% is a collapse.

| Trigger | Failing of the 19 seeds | `overload_burst` |
|---|---|---|
| None | 19 | 71% |
| Primary dead or without a route, or any 550 ms silence | 6 | 21% |
| Primary dead or without a route | 7, five of them by 1.06 to 1.26 s: "no route" comes only after routing's grace period | 99.5% |
| Also a suspect route, and the silence of a settled call | 3 | 19% |
| Chosen: those two only for a settled call whose route sheds nothing, and 10 s after any overload | 4 | 91%; on a 14 s cut of it, equal with and without the search |

Wrong guess: the collapse in the fourth row was first blamed on the silence trigger. A trace showed that the suspect route
started nearly all searches, and that trigger had been added without running the overload scenarios.

Comparing path costs during every search made callers return to the black hole that they had just left (seed 3356), so it
is limited to a primary that is too distant.

The oracle was wrong once: a drained relay whose callers cannot leave exits at its timeout, which is a new fault (seed 2044).

## Progress

| Seeds | Code | Failing |
|---|---|---|
| 1 to 1,000 | First version | 19 (1.9%) |
| 1,001 to 3,000 | With the relay search | 27 (1.35%) |
| 10,001 to 20,000 | With all but the last two rows of the first table | 85 (0.85%), 4 of them silent starvation |
| 20,001 to 30,000 | With all of them, and the same hour's fixes to congestion control and routing | 53 (0.53%), none of them a violation |

**What remains.** Caps so small that probes, standbys and copies are most of the traffic; a black hole together with a
second fault; one relay pair at 40% loss that flows leave only after 4 to 6 s (seed 13982); and a ticket that lists only
relays which then die (seeds 10096 and 12838).
