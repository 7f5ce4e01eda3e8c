# K239: a leader without API contact in either direction never hands over (open)

Found by a model-run test of the operator's tools (`operator4/leader_without_api_contact_keeps_leading.py`), also on 0.2.0.
If the API port is blocked to and from the leader while etcd's port works, or the leader misses a whole token rotation,
no node admitted a call in the 50 s measured. No acknowledged call is lost.

## Cause

`transfer_leadership` learns of the fault, and of the nodes that can lead, through the peers' APIs. The leader keeps
appending, so no follower takes over.

## Options

These were judged from the code. None was built.

- A transfer to any voter after several checks without a peer's status. The leader cannot distinguish its own isolation
  from a cut of all API traffic, in which the leadership would circulate. A limit of one transfer per isolation ends that,
  but the target may have a full disk or a frozen process (K240), and would not hand back.
- Followers that publish their state through etcd. This gives the leader what it needs, but adds writers and keys to the
  ledger's store, and there was no time to test that.

## Test

`HealthReportTest.LeaderWithoutApiContactInEitherDirectionHandsOver`, an expected failure.
