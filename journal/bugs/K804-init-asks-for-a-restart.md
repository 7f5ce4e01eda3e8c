# K804: the restart that `init` named for a changed `[[nodes]]` ended the quorum

**Found by** a model-run test of the operator's tools. With one of three hosts replaced, restarting another as `init` said stopped admission for 9 to 19 s, and until the third was restarted too if the volume had moved.

**Cause.** `init` said "restart" for every change, although the manual's step is a reload.

**Fix.** It says "reload" if only `[[nodes]]` has changed. It costs nothing.

**Test.** `InitTest.a_change_of_the_control_nodes_asks_for_a_reload`.

**What remains.** Nodes whose lists differ still refuse a joint restart, and say so. That protects the ledger.

**Its tester** tried it in part, and found no fault.
