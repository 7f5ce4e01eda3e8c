# Mesh time as UTC within the kernel's bound

**Problem.** A relay claimed 5 ms of error whatever its kernel reported, and held over on `CLOCK_MONOTONIC`, which NTP slews.
At bedd0f7, `faults/clock_20ms_slow.toml` delivers 465 packets late and `faults/all_clocks_wrong.toml` 174 (simulated).

**The observation.** The earlier clock ([mesh time](mesh-clock.md), [time scales](time-scales.md)) needed only *some* common time, so it
had to name, age and replace time scales. If only a synchronized kernel may be a source, every interval contains UTC, and there is
one scale. Scale IDs, scale ages and generations went: `src/clock/` fell from 1,793 lines to 1,362, with the two additions below.

## Options

The rejected ones were worked through on paper, unless they have figures.

| Question | Chosen | Rejected |
|---|---|---|
| Combining sources | The narrowest whole interval | Their intersection: a slightly false report leaves a narrow range without the true time. |
| The kernel's bound grows by 500 ppm between NTP updates | Keep the best report, and widen it by 100 ppm | The current report alone costs 32 ms at a poll interval of 64 s. |
| No kernel is synchronized | Relays follow the latest estimate, for scheduling only. Callers use each other's clocks. | A header bit for "no time" loses the planning of repair. An elected reference needs a tree. |
| The local clock | `CLOCK_MONOTONIC_RAW` plus the suspended time, on callers too | `CLOCK_BOOTTIME` is slewed like `CLOCK_MONOTONIC`. |
| A false report across a reboot | Baselines of the links, as a check at the boot only | See below. |

## What failed

| Wrong guess | How it showed | Change |
|---|---|---|
| Truthful kernels make the baselines unnecessary (commit 4558dec; 1,152 lines with the additions) | With kernels that claim to be synchronized, two reboot scenarios that had no late packet had 1,502 and 2,241. | `BootCheck` |
| Neighbours can remind a rebooted relay of a step that it had reported | It passed both scenarios, but cannot see a step during the outage. Not kept. | Baselines |
| Baselines need not outlive a process | 3 of 2,400 seeds had late packets. In each, all neighbours restarted around the reboot. | They are in the state file: 0 of 4,002. |
| Steps can be detected on the interval that the relay claims | Its floor of 5 ms hid a step of 8 ms. | Detection uses the kernel's own bound. |
| The newest epoch to arrive is the peer's current one | Starting on an estimate often changes the epoch, and reordering then left a receiver ignoring its peer's reports: silent starvation in 2 of 10,200 seeds. | A silent epoch yields to a live one. |

## Results

| Search, simulated | Seeds | With a violation | With an audio gap or a low share |
|---|---|---|---|
| `--clock-faults --first-seed 9700000` | 10,200 | 0 | 96 |
| `--unreported-clock-faults --first-seed 50001`, the generator of bedd0f7 | 4,002 | 0 | 40 (28 of 4,000 in [time scales](time-scales.md)) |

Relay selection and rate control were replaced at the same time. In an earlier run, 54 of 91 failing seeds still failed with their clock
events disabled. The three longest outages that were read were calls with a round trip over 400 ms and no precise clock, for which no proof exists.

On real processes, one run each: no late packet in the two fault scenarios, the two with a slew, `mesh_without_ntp.toml` and
`reboot_with_wrong_clock.toml`.

## Two reboots in one region with the same false report

The independent check got about 650 late packets in simulation, and 179,387 on real processes. The first relay's estimate jumped to its
wrong wall clock when its sibling died, and its baseline, which is relative to that estimate, then confirmed the sibling's equal error.

| Change | Late packets, simulated | `TwoWrongRebootsKeepTrueTime` |
|---|---|---|
| Only a checked relay sends baselines | 0 | Loses true time |
| Only a relay with an interval sends them | 566 to 684 | Passes |
| An unchecked relay holds its estimate, or shifts its baselines with every change | 0 | 307 ms wide against 270: the local clock's drift enters the baselines |
| It shifts them only for a change that drift cannot explain (chosen) | 0 | Passes |

## Four tests that this design had weakened

The [review](test-review.md) found them. All use kernels that claim 2 ms whatever their error.

| Test of bedd0f7 | Now |
|---|---|
| `OneProbeThatMatchesTheBaselineByChanceConfirmsNothing` | Restored. `BootCheck` had lost the rule that two exchanges in a row must have the same delays. |
| `OpposingLocalMajoritiesConverge` | Restored, and it also checks the estimates and the recovery. A relay that a neighbour contradicts for 7 s, although that neighbour won its own vote, floods a dispute, and no relay claims a proof while it lasts. |
| `TieWidensThenResolves` | Its first half is restored: a tie gives the hull, and no longer nothing. The second half cannot be. |
| `TwoWrongRebootsEndWithOnePreciseRelay` | Cannot be restored. |

A dispute travels as a remaining duration that falls on each hop. Two other forms were rejected on paper. "Lose the proof beside a later estimate" needs no
field, but two relays then keep each other unproven after the cause has gone. Widening by the disputed distance needs that distance on the wire, and leaves no proof
for most errors anyway.

**A tie cannot resolve.** The old test starts two relays with errors of 0 and +80 ms, and after a minute expects 13 ms around true time. Errors of -80 and 0 ms
give both relays the same reports and timestamps, with true time 80 ms later. So any rule that passes the old test is 80 ms wrong in the mirror case, while
claiming 13 ms. It passed because its tie-break happened to favour the correct relay. The design says that a clock which stays disputed widens its bound.
`TieWidensUntilAWallClockIsCorrected` plays both signs, and expects true time within 95 ms throughout.

**Two wrong reboots cannot end precise.** The old test ends with errors of +60 and -60 ms, a round trip of 160 ms, and widths that sum to under 195 ms. It checked only that the two
intervals overlap: one relay declared its wrong clock a new time scale, and the seal kept the scales apart. In it no kernel vouched for anything, and such a clock now proves
nothing. With kernels that vouch falsely, the only correct clock is gone after the second reboot, and its time has crossed the link once to the first relay and twice to the second.
Causality alone thus leaves 170 and 330 ms. Anything narrower assumes that the routes are unchanged, and
`RebootDuringRouteChangeKeepsTrueTime` forbids relying on that beyond the present factor of two. `TwoWrongRebootsKeepTrueTime` stays: it is stricter on promise 1.

## The split of a round trip

Routing gets each direction's delay as a share of the trunk's round trip. That share came from the fastest of the last four probes in each direction. When both
directions lengthened, one exchange had the old delay one way and the new delay the other, and for a second the share was near 5% or 95%. Relays then took a route of 330 ms
for 443 ms, and dropped its audio as expired (seed 11101708). The share now comes from the one exchange whose round trip is nearest to the trunk's.
