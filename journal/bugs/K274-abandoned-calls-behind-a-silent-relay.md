# K274, open: abandoned calls stay admitted while a relay is silent

**Found by** a model-run test of fleet operations.

**Cause.** A caller can move to any relay, so only the reports of all relays prove that a call is unused. A dead relay and one that is cut off with its callers look the same.

**Fixed in part.** Calls that the leader saw closed or never joined are released, and a relay expires after ten idle timeouts: see [relay-membership.md](../relay-membership.md).

**Why the rest stays.** Releasing sooner gives live calls behind a partition 404, which is the worse error ([K807](K807-live-call-of-an-expired-relay.md)). A region that has crashed as a whole has no witness, so only the operator can remove its relays.

**Test.** `AbandonedCallTest.DrainedRelay*` is the expected failure.
