# K194: Removing a relay right after its drain got 409

A lead from a model-run test of the operator's tools: the runbook's `DELETE /v1/relays/ID` got 409, and 204 three
seconds later.

## Cause

A stopped relay counts as running until it has been silent for 2 s and its neighbours have lost their trunks.

## Fix

If the relay's last report was of a drain, the leader defers its decision for up to 2.8 s. Removing it at once was
rejected: its neighbours' next reports would enter it again, as a relay that has never reported.

## Test

`AbandonedCallTest.RemovalOfADrainingRelayWaitsUntilItsStopCanBeSeen` and
`WaitingRemovalIsAnsweredWhenTheLeaderStepsDown`.

## Cost

The reply takes about 2 s. Requests that a follower forwards in the same group, within a millisecond, wait with it.
After a crash, 409 still lasts for about 2 s.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- A follower gave 204 right after a drain, and 409 for a running or restarting relay.
