# K66: one slightly wrong clock took the precision of its region or of the mesh

**Found by** a model-run test of clocks (`clocks/one_wrong_clock_widens_region.py`, `clocks/one_wrong_clock_disputes_mesh.py`).

**Symptom.** One relay of four that was 10 ms off gave its region 385 ms of uncertainty. One of ten that was 30 ms off took every relay's proof. Calls on a path of 210 ms got no audio.

**Cause.** Intervals voted for the intervals that they overlapped. A distant neighbour's overlaps the right and the wrong one, so it won alone. The wrong relay then
did not count as outvoted, and a neighbour without such an interval started a dispute.

**Fix.** Intervals vote for points in time, as in Marzullo's algorithm. The result is still one whole candidate, never an intersection: a narrow and central one of those
that contain the winning time. A tie gives the hull of one such candidate for each time. A relay is outvoted if its own interval misses the winning times.

**Test.** `OutvotesDriftingWallClockBesideDistantNeighbours` and `TieBesideADistantNeighbourCoversJustBothTimes`. The original cases deliver 6,807 of 6,807 and 1,700 of 1,700 packets (real processes).

**Cost.** The old vote also covered, by accident, a majority of a region that drifts off together with false bounds. That majority now wins, as docs/clocks.md always stated. The two cases give
the same timestamps. Two real majorities for different times still take the whole mesh's proof, because a call between them could otherwise be late.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Tried wrong clocks with true bounds, unsynchronized clocks and reboots on real processes, and one false clock in the
  simulator. No packet was late or duplicated.
