# K1007: a relay's standstill soon after a change of a trunk's round trip is not found

Fixed in part. **Found by** a model-run test of [K1000](K1000-standstill-cancelled-by-tolerances.md), on real processes. 0.3.0 has it too.

**How it shows.** A trunk between two regions of one relay went from 230 to 270 ms each way, and 1 or 2 s later a relay stood still for 100 to 250 ms. When the trunk later slowed, running and new calls delivered packets of up to 439 ms, also a minute later.

**Cause.** A standstill was found only against a stable sample of the same round trip, which takes about four exchanges on a new route. The kernel's report is false by the standstill, and keeps its credit until NTP corrects it.

**Fix.** On a trunk with at most 5 ms of usual variation, any one of the last samples serves, once three exchanges in a row have the shifted delays. So does the reply of one exchange with the request of the next.
Simulated, 20 phases and sizes of a standstill for each time after the change:

| Rule | Cases with a false bound at 0.4, 0.8, 1.2, 1.6, 2.0, 2.4 and 2.8 s | Tests of true clocks |
|---|---|---|
| Before | 20, 20, 20, 20, 20, 18, 8 | Pass |
| One sample, at once | 20, 20, 20, 16, 6, 0, 0 | `QueuesThatVary*` and `TrueClocks*` fail |
| After two equal exchanges | The same | `QueuesThatVary*` fails |
| After three | The same | Pass |
| **Also with halves of two exchanges** | 20, 14, 4, 0, 0, 0, 0 | Pass |

Those exchanges first had to agree within 10 ms. Queues that began to vary on a thin link met that, and `ParityRepairsAudioOnALinkWithoutRoomForCopies` lost 824 packets in place of 816. They must now agree within 5 ms plus twice the link's earlier jitter.
With 2 ms, two of three real runs on a busy host missed the standstill.

**Test.** `UnsettledRouteTest` has a false bound without the fix. On real processes, with standstills of 100 ms at 1.7, 2.0 and 2.3 s, about 225 packets of up to 473 ms were delivered in each run before, and none is late now.

**Cost.** Two route changes within 3 s, of which the second keeps the round trip, now count as a standstill, as they do when further apart. As many cases with true clocks end without credit as before.

**What remains is undecidable.** Before a probe has crossed the new route in each direction, the timestamps are those of one route change with other delays. Covering every move of both bounds would charge each such route
its shift for an hour, and a narrower rule of that kind silenced calls with true clocks ([K1006](K1006-cancelled-shifts-stay-charged.md)). `UndecidableStandstillTest.StandstillSoonAfterARouteChange*` plays both networks, and bounds the error by the standstill.
