# K837: a stop after a drain by policy lost audio, and ringing callers ignored the policy

Found by a model-run test of the fixes of K726 and K832.

## How it showed

1. SIGTERM for a drained transit relay left its transit there until the exit, with a gap of 270 ms on every flow. The fixes had caused that.
2. SIGTERM in a drained region sent its callers to relays that were too far, beside a working sibling: gaps of up to 16 s.
3. A caller without a peer never left a drained relay. The fix of K726 had caused that.

## Cause

The advert had one flag for both kinds of drain. The SDK took no draining relay as a successor, and an optional move needed a receipt.

## Fix

The advert says whether the relay is stopping. A caller that must leave takes a relay that only the policy drains like any other. Without a valid route, it trusts the link to a relay of the same region.

## Test

`PolicyDeadlineTest.TransitLeavesADrainedRelayWhenItStops` and `DrainedSiblingTest`.

## Cost

A new field in the advert.

## Independent test

No tester has tried this fix.
