# Mesh time

**Problem.** The deadline check must hold while wall clocks step by 80 ms or an hour, drift, or are wrong at start-up,
over links as asymmetric as 120 ms out and 40 ms back.

**The observation that shaped it.** The check compares two intervals, so it needs only that both contain one common time
scale. It does not need true time. Taking over a neighbour's interval, or widening one, is therefore always safe, and the
only unsafe state is two serving relays with disjoint intervals.

## Options

The first four were rejected on paper; the figures are computed.

| Option | Why not |
|---|---|
| Half the round trip | Wrong by 40 ms on a 120/40 ms link |
| Marzullo's intersection of all intervals | A clock 9 ms wrong gives [4, 14], which overlaps its neighbours' [-5.25, 5.25]. The intersection [4, 5.25] has the most votes and excludes the true time. |
| The hull of all times that a majority covers | 39 of 46 neighbours are in other regions, so the interval would be as wide as the median round trip |
| Voting alone | An 80 ms step is invisible across a 160 ms round trip, and a region that steps together outvotes nobody |
| **Holdover on the monotonic clock, a vote on the local estimate, and generations** | Chosen |

Steps are detected locally, since the monotonic clock does not step. The vote handles only errors at start-up and slow
drift. Distant neighbours cover both candidates and so abstain without a special rule.

A vote among neighbours does not converge: in a line of regions A, A, B, B each border relay has a local majority. A
generation number, raised by the side that prevails after 3 s, ends that, and also carries a correction on which all wall
clocks agree.

## What failed

The first version trusted the wall clock whenever it was within 5 ms of the estimate. In a test with a 30 ms step and one
distant neighbour, the estimate drifted at 100 ppm, reached the stepped wall clock after 250 s, and the interval shrank to
[19.9, 35.2] ms around the wrong time. Now a distrusted wall clock returns only by stepping into the interval, or while
the interval is as narrow as a healthy one.

## Widths (simulated, `tests/clock/`, monotonic clocks at +-100 ppm)

| Case | Width stays below |
|---|---|
| Healthy, 30% of probes lost | 11 ms |
| One relay, one region or all relays stepped for 30 s | 18 ms |
| Outvoted, with a neighbour in the region | 13 ms |
| Stepped for an hour, only neighbour 160 ms away | 185 ms |

The delay before a correction is a trade-off. Ten minutes would outlast more false steps, but if all wall clocks step,
intervals grow by 60 ms on each side meanwhile. With 120 s they grow by 12 ms.

## A restarted relay whose error is too small to see

The independent check got 1,981 late packets, up to 473 ms old, on real processes. A relay alone in its region restarted
with its wall clock 120 ms slow behind a 330 ms link. The neighbour's interval contained that time, so it counted as
confirmed (`tests/independent/reproductions/restart_after_clock_step.toml`; 783 late packets when simulated).

| Option | Verdict |
|---|---|
| State it as a limit | It breaks promise 1 in this case. |
| Keep the offset in a file, with the boot ID | Built; see [restarts](clock-restarts.md). It costs no budget, but does not cover a reboot or an empty disk. |
| Cover the neighbour's interval for ever | Not built. A remote region would lose up to 60 ms of deadline for good after one outage. |
| Cover it for 10 minutes (commit 15e73b5) | Built and reverted; see below. |

The second round of the independent check showed that covering the interval was both incomplete and harmful. Late packets
remained on 3 of 20 seeds, and on 12 of 12 when both relays of a region restarted. And when two regions 90 ms or more apart
restarted one after the other, the second covered the first one's already widened interval. The two widths used up the
deadline, and audio stopped on a clean link with correct clocks: 33% on time in `two_distant_restarts.toml`. It had been
checked on one seed and with one restart only.
