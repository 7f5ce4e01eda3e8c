# K1163: `status` did not say that admissions were refused

**Found by** a model-run test of `recover` with 2 of 5 nodes. `status` named the absent nodes, but not that every change got 503 `no_majority`.

**Cause.** Only the replies to changes had that state.

**Fix.** It is the leader's `problem`, so `status`, the dashboard and `wovenline_control_has_problem` show it. `/readyz` stays 200, because the node answers reads.

**Test.** `RestoreTest.MinorityAcknowledgesNoChange`, on real nodes, failed without the fix.
