# K749: admission ignored the stored policy

**Found by** model-run tests of the ledger, of the runbook and of faults from public reports. A drained relay got all new calls for half a second after each start, and most of them while it reached no control node.
`pending_relay_count` omitted a running relay that the leader had never heard.

**Cause.** Placement, the views and the count knew a drain only from the relay's own report.

**Fix.** `RegionMap`, the count of ready relays and the views apply the ledger's policy, and a change of the policy rebuilds the map before the next admission. The count covers the whole directory.
A relay that has just started gets the policy in the reply to its first report, not its second. A policy that waited for a relay behind a partition is dropped if it has changed since.

**Tests.** `AbsentRelayTest.PlacementFollowsARuleThatTheRelayLacks`, `RestartedRelayGetsThePolicyInItsFirstReply`, `RelayThatOnlyItsNeighboursReachCountsAsLackingThePolicy` and `RelayGetsNoPolicyThatEndedWhileItWasCutOff`.

**Cost.** Each rebuild of the map searches the rules once per relay. A deposed leader can give a starting relay an old policy, which the real leader replaces within a second.

**What remains.** A drained relay's `/readyz` is 200 from its first trunk until the leader's first reply.

**Its tester** found drained relays left out of new tickets, and did not measure the first half second.
