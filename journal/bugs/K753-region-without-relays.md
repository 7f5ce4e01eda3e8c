# K753: a region without relays became unknown, was served from far away, or kept its rules

**Found by** model-run tests of the ledger, of the runbook and of faults from public reports.

| Symptom | Cause | Fix | Test of `AbsentRelayTest` |
|---|---|---|---|
| 400 `unknown_region` after the last relay changed its region | Only a removal recorded a former region | A changed contact does too | `RegionStaysKnownWhenItsLastRelayChangesItsRegion` |
| The same after a host of another region got its address | An address identified a relay in any region, with its name and rule | The stopped relay is removed, and the host gets a new ID | `HostOfAnotherRegionInheritsNothingWithAnAddress` |
| After the expiry, calls went to a region 130 ms away | The delays were known only from reports that name the relay | The leader stores the 16 nearest once a region has no live relay (`FleetHistory::region_delays`) | `ExpiredRegionIsServedByItsNearestNeighbour` |
| One of two rules could not be ended | Every change checked the rule's names | Only a new rule does | `EachRuleOfARegionWithoutRelaysCanBeEnded` |

The delays are stored when the region loses its last live relay, not at the expiry, because every node and relay that knew them may restart in between.

**Cost.** One write when a region loses its last live relay, and one when it gets one again.

**Its tester** saw expired regions stay known after a restart and their rules change, and did not measure the choice of the neighbour.
