# K1166: a drained relay took calls again after its expiry if it had lost its identity file

**Found by** a model-run test of the operator's tools, on real processes. A group's relay was drained by policy and stopped for longer than its expiry. Without its identity file, as in the Kubernetes manifest, it returned under a new name and got 10 of 20 calls.

**Cause.** [K702](K702-expiry-erases-drain-rule.md) kept the rule and the expired relay's addresses, but the assignment of IDs searched only the directory.

**Fix.** A host with the addresses and the region of an expired relay that has a rule gets that ID back, as it does before the expiry.

**Test.** `AbsentRelayTest.ExpiredHostWithoutItsIdentityGetsItsIdAndItsRuleBack`.

**Cost.** A new host that gets those addresses starts drained, until `undrain` or the old relay's removal. The two cannot be told apart.
