# K259: diagnostics named faults that did not exist

**"0 of the 2 callers are attached."** A relay answered an inspection only if it had a caller, so no answer yet looked like no caller. Relays now
answer with an empty list too, and the callers are unknown until every reporting relay has answered. Inspections were also evicted in order of
use at 16, so a backend that polled 20 calls in turn never got an answer. A running inspection is now never evicted, and there is room for 256.
Delaying the reply instead would have held a request for a second, with its snapshot of the mesh.

**"has sent more than its ticket allows."** The finding tested the session's total, which includes packets in flight at a `PATCH`. The relay now
reports whether the caller exceeds its ticket at present.

Tests: `MeshViewTest.CallersAreUnknownUntilEveryRelayHasAnswered`, `OnlyCurrentPolicingIsAFinding`.
