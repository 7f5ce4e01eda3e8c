# K650 and K651: steps that a trunk lost track of

Figures are simulated.

**Problem.** After [K611](K611-trunks-without-a-baseline.md), 3,000 new seeds of each clock search had no late packet. But a search sees a false bound only if a packet is near the deadline at that moment.
The fixture of `tests/clock/` checks the proven age of every packet, and plays a case in 4 ms in place of 0.5 s. A patch, which has since become `RandomClockFaultTest`, gives it random steps, reboots, restarts
and route changes, of which only one region's clocks are false. Of 10,000 cases with three faults and a last route change, 168 had a proven age below the true one.

**K650.** Steps and standstills shared one sum. A route change that moves delay from one direction to the other imitates a standstill, and subtracted itself from a real step.
The claim now covers each of the two alone. A standstill also no longer cancels an earlier step, because only a later step can be its correction.
On a grid of 480 steps and route changes, 197 had false bounds, by up to 144 ms. Keeping the two apart left 23, and the order 6.

**K651.** A region whose kernels stepped by more than a trunk's delay outvoted a smaller, true region. The true relay then covered both times, which is safe at that moment.
But its report was hundreds of milliseconds wide, so the trunk could not see the next step, or lost the first when the route changed. `status` also named the true relay.
A distant kernel now does not vote against the local one while it has stepped, or is disputed since its reboot.

| Which neighbours abstain, with K650 fixed | False bounds in 3,000 cases with two faults | With four |
|---|---|---|
| None | 22 | 47 |
| Distant ones that announce a step. They announce it a second after their kernels take it, and the report widens meanwhile. | 52 | |
| Those, disputed ones, and those whose own report contradicts their kernel | 2 | 5 |
| **Distant ones whose kernel's report has stepped, and disputed ones** | 2 | 6 |
| The same for siblings too | | 9 |

The chosen rule is about as good as the one before it, and needs one criterion less. Its cost: for an hour after a distant kernel is corrected by a step, it cannot outvote a false one.

| Version, on the 10,000 cases, which were not used to choose | False bounds |
|---|---|
| Before | 168 |
| K650 | 142 |
| K650 and K651 | 12 |

| `search-faults` | Seeds | Late packets | Gap over 1 s | Interval under 98% |
|---|---|---|---|---|
| Before, unreported | 3,000 from 510000001 | 0 | 13 | 8 |
| Before, reported | 3,000 from 520000001 | 0 | 6 | 7 |
| After, unreported | 3,000 from 530000001 | 0 | 7 | 8 |
| After, reported | 1,500 from 410000001, which are not new | 0 | 5 | 3 |

The seeds differ, and other parts changed in between, so the rows do not measure these fixes.

## What is left

The 12 were not traced. By their faults, seven are of two kinds, of which traced cases of other seeds confirm the first.

- The route changes by about the clock's error, before or after it. The timestamps are then those of a clock that was corrected, after a standstill or a reboot. Distrusting them would end the credit for an hour after each real correction.
- A region reboots to a false time within a wide claim, which a tie or an apparent standstill has left. The baseline then excludes nothing. A narrower one would refuse a clock that its reboot has corrected.

In both, the region's kernels agree on a false time, and the measurements fit a true one. That is the accepted assumption, as is `all_relays_reboot_with_false_clocks`, in which no relay keeps any measurement.
It also holds for a region that is false from its first start and outvotes a true kernel: one drifting kernel among true ones gives the same reports, and only the majority rule survives that.

The other five, which are false by up to 67 ms, have at least two clock faults in one region within 12 s, and four of them include a step of one host alone. They are not shown to be within the assumption.
A lead: `HostClock` takes the first step of a contradicted kernel for its correction, even if it ends at neither of the tied times.

## Gaps that cb43185 does not have

| Seed | Now | Cause |
|---|---|---|
| 882001432 | Fails 3 of 3 runs | No synchronized kernel, and a trunk of 120/351 ms becomes 316/120 ms. A proof of 394 ms would need the 120 ms of both routes, but that change has the timestamps of a standstill, so the link [keeps only the newer bounds](K250-live-migration.md). Wrong guess: that a restart lost the state. Saving it each second changed nothing. |
| 882000979 | Fails 3 of 3 runs | Not the proof. The sender has a link that delivers in 229 ms, but returns for 2.2 s to a route of 580 ms. Why it returns was not traced. |
| 883000227 | Passes 3 of 3 runs | Not traced |
