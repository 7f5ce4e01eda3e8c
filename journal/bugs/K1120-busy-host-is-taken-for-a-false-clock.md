# K1120: `status` called true clocks contradicted on busy cores

**Found by** a lead of a model-run test, and reproduced on real processes: four relays with true clocks shared a core with 24 to 48 busy loops for 10 of every 24 s. In four runs of 200 s, 252 of 5,632 readings were `contradicted`,
one relay for over a minute. Bursts of `SIGSTOP` did not show it.

**Cause.** A line for each exchange showed probes that waited 10 to 30 ms for the CPU. One that waited on its way out and one that waited as long on its way back have the same round trip and another offset, as after a standstill.

| Part | Change |
|---|---|
| The trunk kept a delayed exchange as its reference for good, so any later busy period could match it | Four fast exchanges end that reference |
| The standstill ended only when the last stable delays returned, and those could include a wait. Until then the relay's new trunks had no credit. | It also ends at the least delays that the trunk has had |
| The status named a clock at the first shifted exchange | It waits until four more exchanges repeat the shift, or one is faster in a direction than the least delays. The credit covers the shift at once, as before. |

**Test.** `BusyHostTest.PeriodsOfSchedulingDelays*` has named clocks, and disputes that outlast a quiet period, without the fix. In two real runs with the fix, none of 2,816 readings was `contradicted`, and 29 were `unconfirmed`.

**Cost.** A standstill that a longer route hides is `unconfirmed` for about 4 s before it is `contradicted`.

**What remains.** While the host is busy, its condition can be `unconfirmed`, which `status` reports only beside degraded callers.
