# A second fault after the loss of a region

All figures are simulated. Other parts changed in the same hours, so compare only within a row.

**Problem.** In 12 of the 17 breaches of 10,000 seeds from 990000001, a caller had lost its region and then met a second fault. Each of those scenarios was
played on other seeds, with a line for each change of a caller's plan. Scenarios are named by the last four digits of their seed.

## Choosing a path

| Scenario | Cause | Change | Failing seeds without and with it |
|---|---|---|---|
| 6841 | The dials of the dead home relays held the standbys' slots for 1.5 s, so a second fault in that time needed a search | A caller without a home relay keeps relays in two other regions | 9 and 2 of 12 |
| 2871 | The relay reported no route, but the table trusted the peer's last receipts for another 0.4 s | That notice makes the route suspect, starts a replay, and excludes the relay's other routes | 8 of 12 and 0 of 20. The suspicion alone halved the loss, and left all 8 failing. |
| 9798 | While a trunk was congested, a route at the deadline was kept beside a valid pair at 155 ms | A route near the deadline yields to a faster valid pair | 6 and 2 of 16 |
| 9798 | A relay to which both callers were attached did not count as a way around the trunk | It does if the peer lists it | 5 and 2 of 16 |
| 0106 | A trial that began without receipts failed, with a backoff, when the selected route became valid | It waits for its first receipt | 10 and 3 of 32 |
| 995001813 | While trunks shed, a valid link to another region was refused. Probes then needed 6 s to find it again. | It replaces a route without receipts if it has delivered audio and is not slow | A gap of 6.1 s, and no breach |

The last change first applied to every valid pair. That shifted the timing of seed 12 of `--clock-faults`, which then breached: a sender stayed for 1.4 s on a pair that passed
probes and no audio, while late reports made its candidates alternate. The change is now limited to the case that needs it, which leaves that seed's result as it was.
**That weakness is not fixed**; the scenario showed it on 1 of 16 seeds.

## Video behind a shared policer

In 6486, 9402, 995000108 and `remote_primary_behind_a_policer`, the link to the remote relay kept 40% of loss for many seconds. Several callers share the policer, so one
controller's test hardly changes the loss, which it then takes for random. `VideoBreaker` suspends the video of both directions instead, which all those callers do together.

| Option | Failing runs of 40 | Decodable video0 under 17% of random loss |
|---|---|---|
| None | 28 | 88% |
| 3 s without video, from 30% of loss in a degraded call | 25 | |
| 10 s | 13 | |
| 10 s, from 20% in any call | 2 | |
| From 20%; the suspension ends after 2 s if the loss stays, and otherwise after 4 s, doubling | 16 | 78% |
| **The same from 8 s, and between 20 and 30% only in a degraded call** | 8 | 88% |

A long suspension also moves the next loss beyond the end of these scenarios of 22 s. So three were run for 70 s, on eight new seeds:

| Scenario | Bad windows without and with it, % | Decodable video0, % |
|---|---|---|
| 995000108 | 13.7 and 4.6 | 5 and 6 |
| 9402 | 14.4 and 10.6 | 16 and 16 |
| 6486 | 9.6 and 3.3 | **60 and 44** |

Each resumption still costs audio, because video returns at its full rate. After the later changes to the access controller, 50 of 60 runs on new seeds failed without the breaker, and 13 with it.
The first version also took the estimate after an outage for such loss, which `GrantOutageTest` found. And a limit of zero forbids the peer's duplicates, so
`region_crash_with_a_narrow_link...` failed 25 of 60 seeds in place of 3. The breaker now waits for 1 s after a move while another region could replace the primary: 5 of 60, and
still 13 of the 60 runs above. Waiting after every move, or counting a draining relay as a replacement, lost part of the breaker's gain (23 of 60 with the latter).

## The backlog on a second network

The longest gaps of `two_networks` came after the move, not during the outage. Both ends sent the unacknowledged video of all layers again, and the audio waited behind it on 1.5 Mbit/s.
The first column counts gaps over 200 ms in 20 calls on eight seeds.

| What is sent again | Gaps | Decodable video0, % |
|---|---|---|
| All layers | 84 | 97.3 |
| No video, on six of the seeds | Longest gaps as before | 94.8 |
| Only video0, on any link | 53 | 97.7 |
| **Only video0, after a change of network or on a metered one** | 54 | 97.7 |

The relay cannot tell networks apart, so it sends only video0 again on any other link of the same caller.

## Tried and dropped

`experiments/second_fault_variants.patch` has all but the last.

| Option | Result |
|---|---|
| A degraded call follows the peer to its new primary, although its route is valid | 0106: 6 against 10 of 32. But two callers that had moved to each other's relays both gave up their working pair, which broke `PartitionRecovery` and `TrunkBypassTest`. |
| A bypass trial ends early, and prefers likely pairs | 43 and 43 of 72 |
| A valid route near the deadline counts as invalid | 41 against 43 of 72 |
| No duplicates on other routes while either last mile stalls | `real_links_outages` with 32 calls: 0.48 to 0.56 moves per flow, against 0.48 |
| In a reduced scope, pairs that work in reverse are probed first | 995001813: a gap of 2.8 s in place of 6.1 |

In a traced run of `real_links_outages` with 32 calls and 0.73 moves per flow, no caller changed its selected relay or egress. The moves were duplicates and detours that
delivered most of 250 ms after a stall.
