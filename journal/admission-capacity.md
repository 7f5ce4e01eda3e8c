# When to refuse a call

## Problem

An admitted call must never starve, and no call may be refused below rated load. Relays know a link's capacity only once
traffic has hit it, as shares per trunk. All figures here are simulated.

## What a call costs

The first guess was 45 bytes of overhead per audio packet. Fifty calls with 48 kbit/s of payload put 4,330 kbit/s on a
link: 87 kbit/s each, of which 70 is messages and the rest datagram headers and feedback. A default ticket (64 kbit/s)
now reserves 92.

## Which estimate to believe

| Rule | Result |
|---|---|
| The latest sum of the trunks' shares; forgotten when the link sends 20% more | `overload` admitted 130 calls on a link that holds 138. In the first seconds of congestion the shares summed to 19.7 Mbit/s on a 12 Mbit/s link, and lost packets counted as proof of capacity. `overload_burst` refused 60 of the later 200 in one run. |
| Capacity after loss; the lowest of the last 3 s; disproved only by what is delivered; retained for 10 s | `overload` admitted 107 to 110. Both scenarios refused what they should. |
| **The same, retained for 3 s** | Chosen. The same refusals in both scenarios on four seeds, and fewer false ones (below). |

The relays' congestion control improved between these rows, so the audio figures of the first row (35% on time) say
nothing about admission.

| Audio's share of the capacity | Calls admitted on `overload`, 9 seeds | Worst flow |
|---|---|---|
| 80% | 107 to 110 | 100% (81% on one seed with an earlier congestion controller) |
| **75%** (4 seeds) | 101 to 103 | 99.8% |
| 70% | 95 to 96 | 100% |

The simulations do not separate these. 75% leaves real processes some slack over the highest value tried.

## False bottlenecks

An audio-only call reserves about what it sends, so any bottleneck that the relays imagine at the present rate refuses
calls. `scenarios/extra/churn_without_bottleneck.toml` has no cap. Bursts of 15% loss refused nothing, but 25% loss with
40 ms of jitter made the trunks report a capacity: 52 to 136 of about 1,000 calls were refused with a retention of 10 s,
and 34 to 54 with 3 s. From load reports alone this cannot be told from a real fall in capacity, so the rest belongs to the
congestion controller. Real runs on a machine too loaded to be valid refused calls for the same reason.

## Detours

Counting only the direct link would refuse calls that routing can carry elsewhere. An exact multi-commodity flow per
admission is too slow for 50,000 a second, so the budget is greedy: every pair takes its direct link first, the rest takes
the shortest paths with room, and the budget is rebuilt every 250 ms. Regions with no path at all are admitted: there is no
link to overload, and the callers are told `unreachable`.

## Releasing abandoned calls

Requiring a report from every relay lets one dead relay stop all releases. Requiring only the call's own relays frees a
live call whose callers moved to a relay that cannot reach the control nodes. The rule in `src/control/idle_evidence.h`
requires the nearby relays always, and the others unless the mesh cannot reach them either.
