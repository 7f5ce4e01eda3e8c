# The deadline proof from link to link

Replaces [mesh time](mesh-clock.md), [time scales](time-scales.md) and the [boot check](kernel-clock-bound.md). Figures are simulated unless they say otherwise.

**Problem.** All relays voted on one time. Each fix added a rule, `src/clock/` had 2,014 lines, and K22, K84 and K207 still gave late packets
and a gap of 9.8 s (K248). The deadline needs only a packet's age. `experiments/deadline_proof.patch` showed that bounds per link suffice.

## What changed from the prototype

| Prototype | Product | Why |
|---|---|---|
| A link clock per worker, copied to the coordinator | One `RelayClocks` behind a mutex; lanes translate with a snapshot | A new lane on another worker had no memory of a step or a baseline. Probes also fall from one per lane to one per trunk. |
| Bounds only narrow | They move together, and both offsets are covered for 3.5 s | [K250](bugs/K250-live-migration.md) |
| A bound never expires | A link translates for 3.5 s after an exchange | That bounds how long a stale offset can be mixed with a fresh one. The receiver's own bound bridges the rest. |
| After a step, the old claim ages by 200 ppm | The claim covers the report with and without the step | By calculation, a lasting step of 10 ms would have ended long calls after ten minutes, for the rest of an hour. |
| The median of reports within 10 ms of the narrowest | The narrowest report that no better supported one contradicts | Under slow polling, the kernel with the latest update would be the only voter. |
| 9 more header bytes | 8, with two frame flags and an extension flag; the tag loses 4 | Credit has 11 bits and the margin 3. |
| The nonce repeats after 49.7 days | It covers 40 bits of sender time | A gateway can stream that long. A joining receiver tries each cycle. |

Rejected on paper: an offset of 16 or 24 bits. A packet that waited 16 s in a paused relay, or 70 minutes in a suspended laptop, would look new.

## What the fault search found

`search-faults --unreported-clock-faults`. 1,000 seeds were too few: the first version had no late packet in them. Each row is now a test, or an expected failure.

| Seed | Late | Wrong guess | Change |
|---|---|---|---|
| 210001720 | 5 | A step is the distance between two midpoints | Through a wide report that is off by half its width. Steps are intervals. |
| 210002866 | 1 | The truth lies between a false report and the baseline | Delays of 316/120 ms became 419/3 ms. The claim widens on both sides, and a contradiction with a changed round trip gives no credit. The second rule alone left 5 of 100 seeds of that scenario late; both, 0. |
| 220001052 | 30 | A majority of overlapping reports is right | Errors of 83 and 300 ms overlapped through trunks of 405 ms, and outvoted a true kernel. A relay now covers its own report if the winner is much wider. 6 of 60 seeds to 0 of 40. |
| 220001875 | 7 | The width of the bounds identifies the route | They keep the width of an earlier route. The last exchange must match too. |
| 220001437 | 572 | Opposite changes of both delays are a standstill, so the earlier delays give the offset even against the kernels | A standstill only widens a claim now. |
| 220001437 again | 6 | | **Remains.** Both ends reboot before they exchange a baseline, and one region is 63 ms wrong. That is the accepted assumption (`all_relays_reboot_with_false_clocks.toml`). cb43185 is late on 2 of 20 seeds of it, and this design on 40 of 40; [timing explains that](#late-packets-that-a-review-found). |
| 230003222 | 6 | A narrow earlier report is better than a tie | It was the relay's own false kernel, from before its sibling answered. No report of the first 2 s is kept: 15 of 30 seeds to 0. |
| 250003461 | 43 | An unchanged round trip means an unchanged route | 339/30 ms became 30/343 ms, and hid a part of the error. A contradicted report widens by twice the disagreement, as in cb43185: 0 of 30. |
| 230002884 | 21 | | Fixed [later](#late-packets-that-a-review-found) (`false_reboot_matches_a_route_change.toml`): 10 of 30 seeds, against 0 at cb43185. The delays swap by the error within 90 ms of jitter, and the baseline came from one exchange. Lowering the round trip's tolerance from a quarter to a tenth, together with the change above, removed 7 of 17. |

For that last seed I guessed four times before I printed the baseline, and none changed a single result: a stricter check after a contradicted report, a baseline for links
without a claim, a stricter check of imprecise baselines, and one after an open step. None was kept. Requiring three real samples for a stable route changed nothing either, but was kept as the intended rule.

| Version | Search | Seeds | With late packets | With any breach |
|---|---|---|---|---|
| cb43185 | Unreported, and reported | 500 each | 0 | 3, and 1 |
| Before the last three rows | Unreported, and reported | 5,000, and 2,000 | 2, and 0 | 23, and 5 |
| Before the last two rows, with the new path table of callers | Unreported, and reported | 4,000, and 1,000 | 1, and 0 | 20, and 8 |
| With all rows, from seeds 270000001 and 280000001 | Unreported, and reported | 3,000, and 1,000 | 0, and 0 | 16, and 1 |

The goal of no late packet in 10,000 seeds of each search is not shown. The other breaches are gaps and windows under 98%.

Two regressions showed in existing tests:

- A receiver let a route withdraw any bound of the last 3.9 s. A call that was 3.8 s old when its relays rebooted without NTP lost its proof (3 of 20 seeds).
  Only a route that has not been silent can withdraw now.
- `audio_does_not_expire_by_an_inflated_route_estimate` failed on 13 of 30 seeds, against 5 at cb43185. I blamed the split of the round trip; making it
  the most even consistent one gave 10 of 30. The cause was the egress, which expired audio by what remained of the ingress's estimate: 0 of 60.

## Late packets that a review found

[The review](test-review-wire-3.md) ported the old tests of false kernels, and six had a proven age below the true one. All six are now
regression tests. The rules of the first five rows were added together, so their attribution is by reasoning.

| Case | Age too low by | Cause | Rule |
|---|---|---|---|
| `OneUnchangedRoundTrip...` | 43 ms | Opposite changes of the delays hid 85 of 100 ms, so twice the disagreement was no bound | No credit against a baseline |
| `false_reboot_matches_a_route_change` | | Jitter matched a baseline by chance | That rule, and the round trip must be within 10 ms |
| `RegionRebootsWithWrongWallClocks` | 0.1 ms | Jitter hid a part of 8 ms | A small disagreement counts twice |
| `RegionThatSteppedInIsolation...` | 24 ms | The step fitted within the trunk's aged report | When a report narrows, the trunk adds the steps that its ends have announced since the last one |
| `SecondStepIntoAWideInterval...` | 15 ms | The same, within the host's aged report | The host sums its own kernel's steps while that is contradicted |
| `OneProbeThatMatches...` | 29 ms | One exchange ended the baseline | The last three round trips must agree. Two did not suffice. |
| `RelayDistrustsAClockOutside...` | 14 ms | A distant report replaced the wide own one, so the baseline excluded nothing | The two are intersected |

| Seeds with late packets, of 20 from 9001 | cb43185 | 1a163b56 | Now |
|---|---|---|---|
| `false_reboot_matches_a_route_change` | 0 | 6 | 0, and 0 of 60 from seed 1 |
| `all_relays_reboot_with_false_clocks` | 0 | 20 | **20** |
| The same, with the last asymmetry until 18 s in place of 13.7 s | 20 | | |

So cb43185 has no check that detects the second scenario. In seed 9001 it accepts the false kernels between 13.1 and 14.0 s, about when the
asymmetry ends. Without a baseline the case equals a first start, and a longer wait would fit only this scenario, so none was added.

Before and after these rules, 300 seeds of the unreported search from 310000001 have no late packet, and gaps in the same 3 seeds.
The cost: a region that reboots with an error above about 10 ms now gets no credit, where it had a reduced one.
`NtpConfirmsWallClockAfterRouteChange...` remains an expected failure; it withholds credit, and makes no packet late.

## Cost

400 ms less the mean delay at which half of the audio is delivered, by bisection to 0.25 ms. One trunk, five calls, kernel bounds of 2 ms.

| Access links | cb43185 | Prototype | First version | Now |
|---|---|---|---|---|
| 20 ms | 46.4 | 47.6 | 47.1 | 46.6 |
| 30 ms up, 10 ms down | 46.4 | 47.9 | 47.1 | 46.6 |
| 20 ms with 10 ms of jitter | 47.4 | 48.9 | 49.9 | 48.6 |

Two bits of the compressed header now carry the offset's low ticks (0.5 ms). Letting the bounds be an eighth narrower than the least round trip gave the rest
under jitter. The goal of no more than cb43185 is missed by 0.25 to 1.25 ms. By reasoning, a call within a region no longer pays the kernels' 4 ms, and
one over several long trunks pays them on each. A transit relay's error cancels, but refunding it needs a header bit that says that the last link's credit was whole.

### Access links are still charged twice

No proof can avoid that. Move the sender's whole downlink delay to its uplink, and the receiver's uplink delay to its downlink: with shifted clocks every
timestamp is the same, and each packet is older by exactly what the proof charges. More relays do not help, since they share the last mile.

| Option on `real_links_outages.toml`, seeds 1 and 2 | Bad windows | Discarded in time | Verdict |
|---|---|---|---|
| Default | 33.1, 32.3% | 0.54% | |
| `max_access_asymmetry_ms = 10` | 31.5, 30.4% | 0.17% | Exists, and is the backend's assertion, so no default |
| Every packet as a clock sample | | | Not built. On the LTE traces the median width is 52.6 ms against a floor of 50, so at most 5% of the cost is left. |
| Trusting the device's wall clock | | | Not built: a second assumption, about clocks that nobody operates |

## Left to do

- Run 10,000 new seeds of each search, and trace the gaps of the reported one.
- A reboot during a route change ends the credit for an hour. A sibling in the region that has not rebooted could confirm the kernel at once.
- Baselines do not depend on the monotonic clock, so they could outlive a reboot in the state directory. That would cover the reboot of both ends, unless the disks are lost too.
