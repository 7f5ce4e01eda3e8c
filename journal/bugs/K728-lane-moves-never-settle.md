# K728: under a constant load, a lane moved every 5 s

Found by a model-run test of the data path.

## How it showed

9 moves in 45 s of the only busy lane.

## Cause

The balancer's cost of a lane is half its load by design, so a lane that was the whole imbalance always promised a gain.

## Fix

The balancer measures what a move did to the difference between its two workers, and requires the next move to pay for that load. Each move also doubles the lane's backoff, from 6 s to 5 min.

## Test

`WorkerBalancerTest.LaneSettlesUnderAConstantLoad`, and the original case.

## Cost

A lane that has moved often follows a change of load up to 5 min later.

## Independent test

No tester has tried this fix.
