# K702: a relay's expiry erased its drain rule

**Found by** model-run tests of the ledger, of the runbook and of faults from public reports. A relay was drained by policy and stopped for longer than the expiry. It returned ready, and took new calls.

**Cause.** An expiry and the operator's `DELETE` both called `Ledger::delete_relay`, which deletes the rule so that a later relay of that name does not inherit it.

**Fix.** An expiry leaves the rule, and stores who held its name: the contact and the generation (`FleetHistory::expired_relays`). The rule ends when the operator removes that relay, or when the name
enters again with another ID or generation and other addresses. A rule of a relay that never returns stays visible in `wovenline policy`, and the policy's size limit bounds the list.

**Format.** 0.3.0 takes a batch with an unknown operation, or with a longer `FleetState`, for damage, so either would stop the old followers during a rolling upgrade. The history is therefore written as
policy operations with a field that 0.3.0 skips, and the real policy follows in the same batch. Rejected: a new operation that is written once all nodes have reported a new version, which needs a version
exchange, leaves a node that is down undecided, and forbids a rollback. Rejected: never expiring a drained relay, which holds abandoned calls (K274).

**Tests.** `AbsentRelayTest.DrainRuleOutlivesTheExpiryOfItsRelay`, `OnlyTheSameHostInheritsTheRuleOfAnExpiredRelay` and `RemovalEndsTheRuleOfAnExpiredRelay`; `FleetHistoryFormatTest`.

**Cost.** One more write of the history and the policy when a relay begins or ends a drain. While a leader of 0.3.0 truncates the log, the history can be lost; the rules are not.
A relay of a group that has lost its `identity_file` gets a new ID and default name after an expiry, so its old rule does not apply to it.

**Its tester** found no fault with listed and group relays, through expiries, crashes of all nodes, a removal, and a rolling upgrade and rollback beside 0.3.0.
