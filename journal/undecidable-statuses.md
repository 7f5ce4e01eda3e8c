# Statuses that no node can know

Five statuses were listed as wrong. Two had a fix: [a black hole that `status` forgot](bugs/K690-black-hole-leaves-status.md), and [a hang-up after a long outage](bugs/K691-hang-up-after-a-long-outage.md).
For each of the others there are two runs that need opposite answers, and in which the deciding node receives the same messages. A partition drops every datagram between two sets of hosts, and callers can be in either set.
So no further message, probe or stored state on the reachable side separates the runs. A timeout only chooses which of them gets the wrong answer.

| Answer | Run 1 | Run 2 | Chosen |
|---|---|---|---|
| What a restarted caller is told about a stored close | The peer closed the call, and its region then failed: `call_ended`. | The peer closed the call, its region was cut off with it, and it opened the call again there: the call is live. | `no_route`, which is true in both. An application that gets `call_ended` closes the call. |
| Whether a ringing call has an outage | The callee has not joined, and its home relays are down: none. | The callee is sending in its region, which is cut off: an outage, which promise 5 must report. | `no_route`, which is true in both, and an outage that is all in `estimated_packets`. |
| Whether a call on a drained relay is abandoned | The relay's host is off: release it. | The relay has started again behind a partition, and carries the call: promise 5 keeps it. | It is kept until the relay returns, expires or is removed. A late release only reserves capacity. |

Each pair is a pair of tests, of which the first is an expected failure.

| Run 1 | Run 2 |
|---|---|
| `HangUpTest.IsExpectedToBeHiddenFromARestartedPeerAfterTheRegionFails` | `HangUpTest.DoesNotEndACallThatIsOpenedAgainInAnUnreachableRegion` |
| `RingingTest.LossOfTheAbsentPeersRegionIsExpectedToCountAsAnOutage` | `RingingTest.PeerThatSendsInAnUnreachableRegionIsAnOutage` |
| `AbandonedCallTest.DrainedRelayDoesNotHoldIt` | `ReleaseEvidenceTest.DrainedRegionMayHaveRestartedBehindAPartition` |

## Once the answer is known (K692)

An answer must be corrected when evidence arrives, and one was not. When the failed region returned, the restarted caller got `call_ended`, but kept its estimate: 952 lost packets after 20 s without a route, all after the peer's
close (simulated). The time without a route now ends at the close, like every other estimate. `HangUpTest.ReachesARestartedPeerWhenTheFailedRegionReturns` failed before.

A callee that is heard corrects the count by its uptime ([K119](bugs/K119-partition-reported-as-peer-silent.md)). One that stays silent after its region's return may have joined and crashed meanwhile, so the estimate stays.

## Rejected, and not built

- **Asking the callee's standby in another region.** A callee that is cut off with its region does not reach that standby either.
- **Asking the control nodes.** They are on one side of the partition too, and relays that are down or cut off send them no reports.
- **Taking an ICMP error or a TCP reset for a stopped relay.** A firewall sends both for a running one. That was built for [K6](bugs/K6-restarted-relay-in-partition.md), and released live calls.
- **A drained relay that promises to refuse old tickets after a restart.** A new disk has forgotten the promise. If every relay refused callers until it had reported, a restart during an outage of the control nodes would starve admitted calls.
- **Releasing a drained relay's calls at once, as restorable.** `GET` would give 404 for a live call in run 2. Expiry takes that risk only after ten idle timeouts, and an operator who knows that the host is off can remove the relay.
