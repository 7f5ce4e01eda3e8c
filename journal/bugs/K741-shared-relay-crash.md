# K741: the crash of a relay that both TURN participants shared gave no event

A model-run test killed the relay of two Firefox clients of one region. They had no audio for 30 s, and the backend no event, because only the serving relay reports a TURN client's status.

| Option | Result |
|---|---|
| The standby reports the failure | Rejected: aiortc and libnice have no allocation there, and it may have failed too. |
| **The control nodes report it** | A relay lists each client that it serves, at once and then every 4 s. `TurnCallerMonitor` writes `no_relay` for the clients of a process that has been replaced, or that is overdue while a neighbour reports without a trunk to it. |

The event is dated at the relay's last report, so the status of any successor follows it. The next status or listing of the client ends it. Missing reports alone are no failure, because the control node may be the one that is cut off.
So there is no event if a relay and all its neighbours fail together, and there is one for the local calls of a relay that is cut off from its neighbours and the control nodes.

Tests: `TurnCallerMonitorTest` and `TurnFailoverTest.OnlyTheServingRelayListsTheClient`. The cost is three new fields of `ActiveCall`, one entry in a load report every 4 s for each TURN client, and a table entry on each control node.
Both relays and control nodes need the new release.

A model-run test of the fix got the event with a standby of 0.3.0 too, and found it cleared falsely in [K859](K859-local-turn-deadlock.md).
