# K835: flows were offloaded for their video to a detour that missed their deadline

Found by the search over operations, although no operation was involved.

## How it showed

A link of 35 ms shed video, its detour took 280 ms, and the callers had links of 50 ms. Without any fault, 85 to 95% of the audio was on time, with gaps of 2 to 4 s (simulated, eight runs).

## Cause

The splitter accepted any detour within the mesh's usual budget of 290 ms, and its trial checked only the path between the relays.

## Fix

Each slot keeps the least time that its flows have left at the ingress. A move from a path that works skips the targets that would leave a slot less than 20 ms of it.

## Test

`failover_scenarios/video_is_not_offloaded_to_a_detour_that_misses_the_deadline.toml`. The same eight runs now have 100%.

## Cost

One caller with a long link keeps the other flows of its slot from such a detour. The ingress computes the time left once more for each audio packet.

## Independent test

No tester has tried this fix.
