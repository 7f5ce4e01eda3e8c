# K1007: a relay's standstill soon after a change of a trunk's round trip is not found

Open. **Found by** a model-run test of [K1000](K1000-standstill-cancelled-by-tolerances.md), on real processes. 0.3.0 has it too.

**How it shows.** A trunk between two regions of one relay went from 230 to 270 ms each way, and 1 or 2 s later a relay stood still for 100 to 250 ms. When the trunk later slowed, running and new calls delivered packets of up to 439 ms, also a minute later.

**Cause** (read). A standstill is found only against a stable sample of the same round trip, which takes about four exchanges on a new route. The kernel's report is false by the standstill, and keeps its credit until NTP corrects it.

**Why it stays.** Two route changes in a row have the same timestamps. Covering every move of both bounds would charge each such route its shift for an hour, and a narrower rule of that kind silenced calls with true clocks ([K1006](K1006-cancelled-shifts-stay-charged.md)).
No fix was tried. Left to try: compare with a single earlier sample of the same round trip on a trunk without jitter. The property test misses this case, because its faults are 6 s apart.

**Test.** `UndecidableStandstillTest.StandstillSoonAfterARouteChange*` plays both networks, and bounds the error by the standstill.
