# K981: TURN participants kept `no_relay` if the control nodes restarted while their relay was cut off

**Found by** a model-run test of the operator's tools, on real processes: 4 of 4 participants in two runs, without `has_gap`.

**Cause.** That status is a control node's own, and only its memory made it write the recovery.

**Fix.** If a relay that was already running first reports over 2 s after the others, the node writes the listed status of each of its TURN clients, unless the relay reports one itself (`ReturningRelayMonitor`).

**Test.** `ReturningRelayMonitorTest.ReturnFromACut*` failed without the fix. The finder's case now gives 0 of 4.

**Cost.** One event for each TURN client of such a relay, also if it had not been degraded. A node that starts in the last 2 s of the cut writes none; readers that have left it for another node get that node's.
