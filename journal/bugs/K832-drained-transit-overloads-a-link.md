# K832: a region's drain by policy pushed its transit calls onto a full link

Found by a model-run test of the core under faults.

## How it showed

With half of the calls routed through c, `policy drain region c` left 12 of 24 flows without audio. `deny-transit` lost nothing.

## Cause

Routing treated the drain like a shutdown: it evacuated every flow whatever the capacity, and offloaded none to such a path.

## Fix

A drain by policy is only a cost, so flows leave by the usual trials, and excess audio returns.

## Test

`PolicyDeadlineTest.AudioThatFitsNowhereElseKeepsADrainedTransitRegion`.

## Cost

Transit leaves over some seconds and not at once. See [K837](K837-stop-after-a-policy-drain.md) for a later stop of such a relay.

## Independent test

It found the regression [K837](K837-stop-after-a-policy-drain.md). With 40 ms more on the other route, transit left within 3 s without loss.
