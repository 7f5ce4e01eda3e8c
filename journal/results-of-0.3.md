# Measurements for release 0.3.0

[docs/results.md](../docs/results.md) has the figures of [the last measurement](#the-last-measurement), and those of the real processes below.
None of the builds in this table contains a fix of K611.

| Runs | Build | Seeds |
|---|---|---|
| Simulated scenarios, searches and scorecard, and cb43185 beside them | 01a5c222 | 41011 to 41013, and as stated there |
| `herding`, simulated in 7 minutes on 12 threads and 12.4 GiB | 6994c992, before the changes to detours | 41001 |
| Real processes | 3cabcbfa | 41021 to 41023; 41 for call quality |

## Real processes

Three alternating runs beside cb43185 on an otherwise idle AMD EPYC virtual machine. `cpu_overload` had 12 cores, the forwarding benchmark 12, and `real_links` 8, all at once.
Only the new build can play `real_links`, so its runs had a busier machine. Coturn was 5 to 8% slower in them, which makes the ratio the fairer figure.
The host withheld CPU in the third pair: cb43185's `cpu_overload` and the new `real_links` (7.4% bad windows, a gap of 2.7 s) were invalid, and the new build's other output was not kept.

| Figure | cb43185 | 3cabcbfa |
|---|---|---|
| Calls per core with 140 calls on two relays | 245, 260, 233 | 192, 195 |
| Coturn with the same calls | 100, 97, 89 | 92, 93 |
| Ratio | 2.45, 2.66, 2.62 | 2.09, 2.11 |
| `cpu_overload`: whole calls (expected 35%, target 50%) | 30%, 40%, invalid | Target met twice |

140 calls load a relay to about a third, where batches are small, so these ratios are below those at the highest load. That search was not run on the new build.

## What the figures say

- The simulator has no bad window in `cpu_overload`, and real processes have 26%. Its CPU costs were not calibrated again after the redesigns; whether that is the cause is untested.
- Against direct WebRTC, the mesh wins on lossy trunks, and freezes more on all four mobile links. With outages, Chromium conceals half as much, while it plays 1.25 s behind, which the deadline forbids us.
  Against Chromium with redundant audio, the mean concealed share is 2.57% to 2.16%. Six calls of 30 s are a small sample.

Not run: the full `world_wide`, the herd and the scale-out on several machines, and the scorecard with 32 workers.

## Three changes were withdrawn

`CpuShortage.PacketLimitOfAllHostsCostsVideoAndNoAudio` passes on 0692f96f and fails on efb614e0. The code changes between them are c65e0040 (part of K591), cba7aed3 (K594) and
3499ae13 (two error messages). They were not bisected, and all three were reverted. cba7aed3 alone passes that test, and is restored as 13e5a722. The builds 01a5c222 and 3cabcbfa above contain them.
All three are in the product again. The test had passed only by its seed; see [the packet limit](packet-rate-limit.md).

## The last measurement

Build 7915e42e, simulated, with cb43185 on the same seeds: 52011 to 52013, the scorecard from 520001 and the searches from 520000001. The scenarios and the scorecard had not used those seeds before.
An earlier build had run the search with `--clock-faults` on them, with no tuning to the result.

| Figure | 01a5c222, other seeds | 7915e42e |
|---|---|---|
| `real_links`: bad windows, %; seeds that fail `[expect]` | 1.9 to 2.2; 1 | 1.1 to 1.5; 0 |
| `two_networks`: longest gap, ms | 333 to 357 | 256 to 330 |
| `world_mobile`: longest gap, ms | 294 to 342 | **333 to 630** |
| `real_links_outages`: longest gap, ms | 3,697 to 4,605 | **4,149 to 5,244** |
| `video_residual_loss`: frozen video0, % | 0.7 to 0.9 | **0.5 to 1.2** |
| Scorecard families at the required level | 8 | **7** |

The seeds differ, so the worse figures may be chance; none was traced. Against cb43185, `herding_cut` has more bad windows, but meets the targets for queue drops and one relay's peak, which cb43185 misses
on all three seeds. With `--clock-faults`, five seeds have an interval under 98% against one, and seed 520000945 has a gap of 9 s. That excess showed on seeds from 410000001 too, so it is a regression.

Seed 520001407 of `--unreported-clock-faults` has 63 late packets, and 59 on cb43185. A region's kernels step by 107 ms while its only neighbour is down, the trunk becomes 366/3 ms, and the region restarts with empty disks.
With its disks kept, no packet is late. So the only measurement that contradicted the kernels was erased.

One change of behaviour followed this build: [K700's margin](bugs/K700-second-replay-after-a-collapse.md) was narrowed.

`herding` and `rated_region_loss` ran on seed 52011 only, and met every target. The figure of cb43185 beside the latter is K273's, on another seed.

`extra/world_wide` was started at full size on 4af49909 and stopped at 4 of its 20 s, after 40 minutes on a busy machine. Its first minutes ran at 0.55 million datagrams a second on 16 threads, which extrapolates to 9 core-hours in all.

## Calls per core

Real processes on an idle 32-core AMD EPYC virtual machine, with two relays. `bench/forwarding/compare.py` searched for each contender's most calls that keep quality. The builds alternated, and no run was invalid.

| Build | Calls per core (calls) | Coturn | Ratio |
|---|---|---|---|
| cb43185 | 293 (429), 265 (362), 263 (315) | 107, 95, 97 | 2.74, 2.77, 2.72 |
| 7915e42e | 248 (373), 243 (379), 255 (393) | 110, 104, 106 | 2.25, 2.34, 2.41 |

The goal of 4.5 is missed, and the release is slower than cb43185. One final run of 7915e42e lost quality at 439 calls, and one of coturn at 200. One relay and veth were not measured.
