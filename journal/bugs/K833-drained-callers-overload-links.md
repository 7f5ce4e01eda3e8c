# K833: a region's drain by policy moved its callers onto full links again and again

Found by a model-run test of the core under faults.

## How it showed

With 24 callers and 1.5 Mbit/s out of the region, each changed its primary 6 to 20 times in 30 s, and 21 of 24 flows were under 98%, down to 47%.

## Cause

Any path was better than a closing one. [K726](K726-policy-drain-misses-deadline.md) made the move a trial, but all callers tried at once, each route had its own backoff,
and a caller that had moved never returned to a drained relay. Neither did its peer leave the remote egress, because a closing path got no trial of another egress.

## Fix

A caller waits a random time before it leaves its region by choice, and 16 times as long after each attempt. It keeps its link to the drained relay, and returns when the remote
link is congested or the call degraded. A call on a drained relay follows its peer's preferred egress.

## Test

`PolicyDeadlineTest.CallersOfADrainedRegionDoNotOverloadItsLinks`. In three runs of the original case the worst flow had 100, 98 and 98% from 15 to 30 s, so it is near its bound.

## Cost

Capacity is found by trying, so each attempt that overloads the link costs the callers on it about a second of loss. Callers that have left a drained region keep a standby there.

## What failed

On real processes, the worst flow from 15 to 30 s had 93% with K726 alone, 63 and 89% with the random wait but no return, and 96 to 97% with the return and a backoff factor of 4.

## Independent test

No tester has tried this fix.
