# K1225: outages of a caller's link move its flows to other relays (open)

**Found by** model-run [simulations of recorded links](../expected-failures-failover.md#two-networks-and-moves). `real_links_outages` had 0.7 to 0.9 moves per flow in a minute, against a target of 0.5, although no relay fails.

**Cause.** Not traced. The outages are the trigger: six calls on generated LTE links have moves on 2 of 6 seeds with three outages a minute, and on none of 3 without (simulated).
A caller probably takes its link's silence for its relay's, and selects a standby that answers first afterwards.

**No fix was tried.** The same evidence starts a real failover, so waiting for more would lengthen each gap after a crash.

**Test.** `AccessOutages.MoveNoFlowToOtherRelays` plays those calls on eight seeds, and permits a mean of 0.5 moves per flow.
