# K729: a stalled worker kept a trunk's only lane

Found by a model-run test of the data path.

## How it showed

With a neighbour of one worker, a stall of the lane's worker silenced the callers of the other workers for 1.0 to 1.2 s.

## Cause

The coordinator replaces the session of an unusable trunk, but took the usability from the lane's last report, which a stalled worker cannot withdraw.

## Fix

A trunk is unusable while one of its slots is on a stalled worker. A new lane also updates its own worker's view of the usability.

## Test

`LaneSessionTest.OnlyLaneLeavesAStalledWorker`, and the original case.

## Cost

A stall of over about 100 ms now advertises the failure of trunks that have no other lane, and redials them.

## Independent test

It held through 36 stalls of single workers, also in a mixed mesh.
