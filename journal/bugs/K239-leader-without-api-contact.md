# K239: a leader without API contact in either direction never hands over

Found by a model-run test of the operator's tools (`operator4/leader_without_api_contact_keeps_leading.py`), also on 0.2.0.
If the API port is blocked to and from the leader while etcd's port works, or the leader misses a whole token rotation,
no node admitted a call in the 50 s measured. No acknowledged call is lost.

## Cause

`transfer_leadership` learns of the fault, and of the nodes that can lead, through the peers' APIs. The leader keeps
appending, so no follower takes over.

## Fix

After three checks without any peer's status, the leader transfers to the other voters in turn. It cannot distinguish its own isolation
from a cut of all API traffic, in which the leadership would circulate, so it tries each voter once per isolation. A node with a storage
fault keeps trying, so the leadership does not end there. If the target's process is frozen, it claims no ledger, and K240 applies.

Rejected, and not built: followers that publish their state through etcd. That adds writers and keys to the ledger's store.

## Tests

`HealthReportTest.LeaderWithoutApiContactInEitherDirectionHandsOver`, formerly an expected failure, and
`NodeFaultTest.LeaderWithAnotherApiTokenHandsOver`.
