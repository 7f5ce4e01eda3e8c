# K928, open: a starved relay with few calls notices its shortage late

**Found by** `search-faults --many-workers --cpu-faults`. After [K925](K925-shed-callers-leave-late.md) and [K926](K926-packets-wait-for-a-stalled-worker.md), 8 of 600 seeds from 7310000 break
a promise: 22, 194, 277, 441, 455, 494, 572 and 586 above that number. Of the first 200, 7 did before and 2 do now.

**How it shows.** Audio is lost until 1.4 to 2 s after a `limit_cpu` of 300 or 600%, and some gaps reach 1.15 s.

**Cause,** traced for seed 7310022 only. The relay gets 0.001 cores, so each pass takes 160 ms and looks like a stall. Three or four such samples pass before it sheds and its callers ask a standby.
In seed 7310277, routes also kept the starved relay in transit. The others were not traced.

**What failed.** Announcing an overload after two stalled samples in a row. Replayed on 8 seeds each, the eight scenarios failed 32 times without that, and 31 times with it.

## Two waits in one pass

A single stall delays either the start of a pass or its end. A starved worker has both. `LoadSample::repeated_delay` is the shorter of the two delays. If it exceeds 20 ms in a stalled sample, and five times
what the sample's work takes at the known supply, the supply follows that sample at once. A false drop is undone as in [K1100](K1100-short-stalls-look-like-a-quota.md).

| Seed 7310022, replayed on 24 seeds | Failing |
|---|---|
| Before | 19 |
| Following every stalled sample, as an upper bound | 0 |
| Following two in a row, which two stalls would trigger | 1 |
| A prototype of this fix | 2 |

On 12 other seeds, 7 failed before the fix and none with it. That of seed 7310572 went from 5 to 2. Those of 194, 277, 455 and 586 went from 5, 12, 9 and 11 to 5, 12, 12 and 12; that comparison includes other changes.

**Cost.** None measured in the scenarios of K1100. On real processes, two runs of 20 calls with stalls of 70 ms and a starved relay had all their audio, with and without the change.

**Tests.** `StarvedRelay.CallersLeaveARegionOfStarvedRelaysWithinASecond` and `CpuEstimatorTest.SupplyFollowsOneSampleWithTwoLongWaitsButNotOneStall`. The former expected failure keeps its seeds and bounds.

## Still open

In seed 7310277 the caller leaves the starved relay within a second, but for a region whose only trunks lead to that relay. It keeps that pair until the shortage ends, while its peer has used another region's relay since the first second. Seed 586 has no CPU limit, but a host's limit on packets and a region's crash.

So no cost of transit could help: the mesh has no other route. The scenario fails 8 of 8 seeds, and 7 of 8 on 0.3.0.

**Left to try.** Let the caller test the other relay as its ingress. Why it does not was not traced.

**Test.** `starved_relay_stays_in_transit` is the expected failure.
