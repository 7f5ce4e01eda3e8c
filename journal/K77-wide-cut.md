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

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Partly fixed. One-way, staggered and repeated cuts stayed under 1 s in simulation with links of 20 ms. With links of
  60 ms the path on demand took 1.01 to 1.43 s in four real runs, and the wide cut took 1.14 s in simulation with links
  of 70 ms.
