# K12: A forwarding follower discarded revocations

Found by a model-run test of admission. The relays reached only a follower whose etcd hung. 10 of 10 deleted calls still
carried audio after 30 s.

## Cause

The follower returned a subscriber's reply only if its own etcd named that subscriber as the leader.

## Fix

It returns the first 200 of any subscriber, which only a leader sends, or 204 once all have answered.

## Test

`ReportForwardingTest` in tests/control_process. The original case is `admission/forwarding_node_drops_revocations.py`.

## Cost and limits

A follower that forwards only to other followers answers the relay one round trip later.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix and ran the original case, which passes.
