# K212: A leader whose API no other node could use kept the leadership

Found by a model-run test of the control nodes (`operator3/unreachable_leader_keeps_leadership.py`). When only the leader's
certificate expired, both healthy nodes answered every PUT with 503. A firewall on its API port has the same effect.

## Cause

Leadership followed Raft alone, whose existing connections kept working.

## Fix

Each node tells the other supervisors whose API it cannot use: peers that have not answered for 3 s, and those with an
expired certificate. If most of the nodes that answer name the leader in two checks, 3 s apart, it hands over to a node that
none of them names. So the leadership cannot alternate between two such nodes.

## Test

`HealthReportTest.LeaderWhoseApiNoOtherNodeReachesHandsOver`, which fails without the fix. Only the original case covers
the expiry.

## Cost and limits

The handover takes up to about 9 s. The leader must still reach the others' APIs to learn of the fault. Nodes of ec7ab6e
name no peer.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- 22 random cuts of the API caused at most one transfer each, and 15 and 30% loss none. An expired certificate passed.
