# K749: admission ignored the stored policy

**Found by** model-run tests of the ledger, of the runbook and of faults from public reports. A drained relay got all new calls for half a second after each start, and most of them while it reached no control node.
`pending_relay_count` omitted a running relay that the leader had never heard.

**Cause.** Placement, the views and the count knew a drain only from the relay's own report.

**Fix.** `RegionMap`, the count of ready relays and the views apply the ledger's policy, and a change of the policy rebuilds the map before the next admission. The count covers the whole directory.
A relay that has just started gets the policy in the reply to its first report, not its second. A policy that waited for a relay behind a partition is dropped if it has changed since.

**Tests.** `AbsentRelayTest.PlacementFollowsARuleThatTheRelayLacks`, `RestartedRelayGetsThePolicyInItsFirstReply`, `RelayThatOnlyItsNeighboursReachCountsAsLackingThePolicy` and `RelayGetsNoPolicyThatEndedWhileItWasCutOff`.

**Cost.** Each rebuild of the map searches the rules once per relay. A deposed leader can give a starting relay an old policy, which the real leader replaces within a second.

**Readiness.** A drained relay's `/readyz` was 200 from its first trunk until the leader's first reply. The admin pages now say that it is starting until that reply, or until its first report to each node has ended, which takes at most 2 s.
That is the cost when no leader answers. `RelayGroupTest.a_drained_relay_is_not_ready_before_the_leaders_first_reply` failed without it. A relay that reaches no leader cannot know its rule, and is ready, since media must work without control nodes.

**Its tester** found drained relays left out of new tickets, and did not measure the first half second.
