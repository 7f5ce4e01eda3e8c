# K77: In large meshes, a wide cut or a path on demand took over 1 s

## Found by

A model-run test of the media path.

## How it showed

Gaps of 1.2 to 1.7 s when a region was cut from all others but one (`media/cut_from_most_regions.py`,
`media/path_on_demand_too_late.py`).

## Cause

Traced in simulation: the slow direction is that toward the cut region. Transit relays notice the failure of their idle
trunks only after a second, and paths ignored what the cut region advertised of the same trunks. That advert also waited
400 ms, because the trunks were idle.

## Fix

The failure of a trunk with media makes its relay probe all its trunks, at most every 5 s. If half of them fail within a
second, that is advertised at once. A link whose far end reports it as failed costs 300 ms more; it is not excluded,
because that advert may be stale.

## Tests

Both `WideCutTest`s fail without the fix, with 1,152 and 1,501 ms. The original cases have longest gaps of 0.54 and 0.97
s. Four simulated seeds of each give 530 to 571 and 542 to 961 ms, so the path on demand has little margin.

## Cost

At most one more probe per trunk every 5 s while trunks with media fail.

## What failed

Probing all trunks alone, as first suggested, changed nothing (1,149 to 1,190 ms). With the cost but without the prompt
advert, the gaps were 1,010 to 1,111 ms.

## Trunks on demand over long links

A trace with links of 50 and 60 ms showed three more delays:

1. The rest of the mesh learned the cut region's other adverts by digest, 0.6 s after the new trunk was up, and tried dead links
   meanwhile. A relay of a minority now sends its region's adverts over a trunk that reconnects it. Receivers apply them together before
   they compute the trees, which holds an urgent full advert for 3 ms per hop.
2. Only the end that dialled advertised the trunk at once. The other direction waited up to 0.6 s.
3. The ingress started the search only after the 300 ms grace of its last route.

Longest gap in ms, simulated, with one working relay pair:

| Variant | 9 regions of 4, 60 ms, 12 seeds | 16 regions of 8, 50 ms, 4 seeds |
|---|---|---|
| Before | 820 to 1,421 | 571 to 1,671 |
| 1, and an early search from failed hops | 620 to 1,321 | 1,231 to 1,361 |
| And 2 | 620 to 1,081 | 691 to 702 |
| And 3 in place of that early search (chosen; 24 seeds of the first) | 620 to 862 | 691 to 702 |

Real runs of the first mesh then still had 1.25 to 1.33 s: the relay's own advert waited for a token, so its region's adverts arrived
without the new link. It now gets a token back, and they leave together. Two real runs had 0.66 and 0.79 s.

Moving flows off an unanswered path as soon as another is 150 ms cheaper gained nothing, and was dropped.
`WideCutTest.AudioResumesWithinASecondOverATrunkOnDemand` now has a case with links of 60 ms. Detection, the handshake and the advert
still take about four round trips in sequence, so longer links exceed a second: 1,042 ms in one run at 70 ms, and 0.8 to 1.5 s at
110 ms. tests/known_issues/scenarios/trunk_on_demand_over_long_links.toml, now at 110 ms, is expected to fail.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Partly fixed. One-way, staggered and repeated cuts stayed under 1 s in simulation with links of 20 ms. With links of
  60 ms the path on demand took 1.01 to 1.43 s in four real runs, and the wide cut took 1.14 s in simulation with links
  of 70 ms.
- A real wide cut with links of 60 ms had a gap of 793 ms.
