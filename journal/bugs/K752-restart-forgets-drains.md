# K752: after a restart of the control nodes, a drained region never expired

**Found by** model-run tests of the ledger and of faults from public reports. A region scaled to zero, the control nodes restarted, and its relays then held abandoned calls for good.

**Cause.** That a relay's last report was of a drain was known only in memory. Without it, an expiry needs a report from the relay's own region.

**Fix.** The leader stores the flag when it changes (`FleetHistory::drained_relays`; see [K702](K702-expiry-erases-drain-rule.md) for the format).

**Tests.** `AbsentRelayTest.DrainedRegionExpiresAfterARestartOfTheLeader`, and `RegionThatCrashedAfterADrainEndedDoesNotExpire` for the opposite mistake.

**Cost.** Two small writes per restart of a relay. The ten idle timeouts still start again when all nodes have restarted.

**Its tester** saw drained regions expire after a crash of all control nodes.
