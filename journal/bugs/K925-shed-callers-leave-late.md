# K925: calls stay silent at a relay that lacks CPU, while another has some to spare

**Found by** `search-faults --many-workers --cpu-faults` (5 of the 7 breaches in 200 seeds from 7310000), and by a trace of
`pause_of_a_busy_relay_leaves_its_sibling_shedding`, which [K110](K110-cpu-shortage-hits-too-many-calls.md) had put down to the rate of invitations.

**How it showed.** Gaps of 1 to 3 s when one relay or region was starved. After the pause of a busy relay, single calls had no audio for up to 12 s.

## Causes and fixes

| Cause | Fix |
|---|---|
| A caller asked for an invitation only with a standby's regular heartbeat: after up to 1 s, or 2.8 s outside its region. | It asks at once, outside its region 100 ms later, and then at doubling intervals. |
| It ignored the invitation of a remote standby while its route was valid. The route of a shed call is, because reports pass. | An invitation counts as evidence that the link is not cut. |
| A dead standby outside the region was replaced after 10 s, since an overload suppresses searches. | A shed caller replaces that one standby as in a search. |
| After the move, the peer kept the shedding relay as its egress: it was still listed, and passed reports. | The caller withdraws it from its list, which senders of 0.3.0 follow too. |
| Flows through a transit relay that shed their audio did not move. No link had a bottleneck, and the other paths crossed saturated relays too. | Such a path is offloaded like one with an unmeasured queue. |
| A probe reported a rank as carried if the transit relay carried any of its four levels. | It reports the lowest limit. |
| The supply followed a shortage after six samples, which last 150 to 250 ms each on a starved worker. | Three that cover 500 ms suffice. |
| That offload first moved a fraction, and only to a path whose probe had been answered sooner. The last flows stayed for 6 s. | All move, to any path that has answered within 2 s. |
| A standby did not announce the end of a short overload, and its callers asked it nothing for 3 s. | It announces that at once. |
| The copies of callers that were returning emptied the budget for invitations. | Invitations have their own. |

Simulated, failing seeds:

| Scenario | Before | After |
|---|---|---|
| Seeds 7310002, 7310104 and 7310160 of the search, replayed on 12 seeds | 2, 7 and 12 | 0 |
| Seed 7310022: a whole region at 600%, and a dead standby | 12 of 12, with a gap of 3 s | 15 of 24. The traced one has a gap of 0.35 s, and loses audio until 1.4 s after the onset. |
| `pause_of_a_busy_relay_leaves_its_sibling_shedding` | 2 of 12; 7 of 20 in an earlier count | 0 of 30 in runs of 12 s, with gaps of up to 2.5 s. Without the last three fixes, 1 of 12. |

**What failed.** Adopting the supply of any four stalled samples: `CpuBudgetTest.ShedsCallsForConsecutiveStallsOnlyOnceTheyLast` requires six short ones.

**Cost.** About five more heartbeats from each shed caller to each standby that is not overloaded, and one notice to each caller that was told of an overload.

**Tests.** `StarvedRelay.ShedCallers*`, whose scenarios fail on 5 of 12, 8 of 8 and 8 of 8 seeds without the fix, `StarvedRelay.CallsThatLeaveASheddingRelayDoNotKeepUsingIt`,
and `CpuEstimatorTest.SupplyFollowsThreeLongSamplesOfAStarvedWorker`.

## The rate of invitations

Seed 20 of the pause still had a gap of 2.7 s and 98.83% of its audio, against a bound of 98.9%. In a trace the standby used a quarter of its CPU, and took 23 callers in 1.5 s.
Its token bucket held two invitations and gained 20 a second. A refused caller doubles its interval, so the last ones asked again 1.6 s after they were shed.

**Fix.** The bucket is gone. An invitation reserves an audio caller's cost, which decays within a second as the demand takes over. A standby invites while both fit into 70% of its supply and of its cgroup quota.

| Simulated | Before | After |
|---|---|---|
| Seed 20: audio, longest gap | 98.83%, 2,705 ms | 99.40%, 676 ms |
| Seeds 11 to 13 and 201 to 212: gaps over 1 s, and the longest | 5, 2,589 ms | 1, 1,120 ms |

**What remains.** In that trace, the relay drops the newest calls' packets for about 0.3 s before it announces a limit, and their callers ask only then.

**Cost.** None measured. A standby whose hidden quota has not shown yet takes all shed callers at once, where it took about 250 a second.

**Tests.** `StarvedRelay.StandbyWithSpareCpuInvitesAllShedCallersWithinASecond`, whose scenario has gaps of 2.7 and 2.6 s without the fix. `OtherSeeds/FormerIssue` has seeds 20 to 22 again, with the bound of 98.9%.
`CpuBudgetTest.InvitesCallersAtARateThatFollowsItsSpareCpu` required the bucket's formula. `InvitesAtOnceAsManyCallersAsFitItsSpareCpu` replaces it, and bounds the absolute numbers too.
