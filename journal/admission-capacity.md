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

## Dips of the estimate

The conclusion above, that the rest belongs to the congestion controller, was wrong, and one scenario hid the size of the
problem. 60 generated scenarios of 25 s with churn refused calls in 35 runs: 40 without a cap, under random loss, jitter,
pauses, cuts and crashes, and 20 with video on a cap that the audio fills to 60%. The second kind refused in every run.
After a crash or a pause the trunks' shares add up to half of the link for a few seconds, and taking the lowest of 3 s
picked out exactly those moments.

A report cannot tell a dip from a fall, but a link's recent load can: `AudioLimit` keeps admitting what the link held
within its estimate in the last T seconds, times a factor, until audio has been shed for S seconds. Seed 1, about 12,900
requests:

| T | Factor | S | Refused (runs) |
|---|---|---|---|
| 0, as before | | | 1,242 (35) |
| 5, 10, 20 | 1.25 | 2 | 216 (18), 206 (14), 186 (12) |
| 10 | 1.25 | 0, 3, 4, never | 533 (24), 165 (12), 102 (12), 11 (5) |
| 10 | 1.1 | 3 | 223 (34) |
| 10, and a refusal rebuilds the budget | 1.05, **1.1**, 1.25 | 3 | 140 (25), **112 (10)**, 122 (10) |

- S cannot be infinite: `overload_burst` admits 450 calls before any report, and that must not count as held.
- The factor is what a real fall pays. With 50 calls on a link that falls to 5.5 Mbit/s, 1.25 admitted 12 more and raised
  the bad windows of the first 50 from 17% to 31%; 1.1 admits 5 and leaves them at 17%, although those 5 have 18% too. An
  audio-only ramp into a 6 Mbit/s link admitted 88 calls before, 108 with 1.25 and 94 with 1.1.
- 1.1 alone refused a few calls in most runs, because releases were credited only every 250 ms.
- Not built: ignoring a bottleneck until it has lasted some seconds. A fast ramp of video calls would pass the limit
  meanwhile.

On seed 2, which was not used for tuning:

| Refused | No cap, 7,600 requests | Cap, 5,290 requests |
|---|---|---|
| Before | 462 | 775 |
| `AudioLimit` | 25 | 55 |
| The same, with a later congestion controller | 2 | 88 |

On seed 3, with later changes to routing too, the two columns fell from 434 and 712 to 4 and 2.
`scenarios/extra/churn_behind_bottleneck.toml` is one of the capped scenarios; it refused 42 to 96 calls before, and none
on 12 seeds now. Its audio is as bad with the refusals as without (43% and 41% bad windows).

Most of what remains on seed 1 is refused while the trunks do shed audio, so that a new call would get none.

## Detours

Counting only the direct link would refuse calls that routing can carry elsewhere. An exact multi-commodity flow per
admission is too slow for 50,000 a second, so the budget is greedy: every pair takes its direct link first, the rest takes
the shortest paths with room, and the budget is rebuilt every 250 ms. Regions with no path at all are admitted: there is no
link to overload, and the callers are told `unreachable`.

## Releasing abandoned calls

Requiring a report from every relay lets one dead relay stop all releases. Requiring only the call's own relays frees a
live call whose callers moved to a relay that cannot reach the control nodes. The rule in `src/control/idle_evidence.h`
requires the nearby relays always, and the others unless the mesh cannot reach them either.
