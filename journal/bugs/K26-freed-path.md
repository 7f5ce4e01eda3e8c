# K26: The relay read an empty route after a cut and a pause

## Found by

A model-run design review.

## How it showed

The sanitizer build aborted in `back()` of an empty route when an ingress was paused for 6 s just after a cut
(`review/empty_route_after_pause.toml`).

## Cause

Confirmed: a slot in a video ramp names its previous path, and only each tick's refresh kept that path from expiring.
After a pause the search ran first and freed it. A full table could likewise replace a path that a ramp, trial or
evacuation names. A reused position holds a route to the same egress, so it could not misdeliver, but it sent video on
an untested route.

## Fix

The search returns the positions that it has freed or replaced, and the slots drop their references. A ramp goes on, and
withholds the video that has not moved. `select_path` asserts that no slot names a free path, so every simulation checks
it without a sanitizer.

## Tests

`PathSelectorTest.PauseDuringAVideoRampGivesNoEmptyRoute` fails without the fix.

## Cost

None.

## What failed

Nothing.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Simulated only, without a sanitizer: 15 pauses of 3 to 12 s at different times after a cut. No assertion failed, and
  audio and video came back whole.
