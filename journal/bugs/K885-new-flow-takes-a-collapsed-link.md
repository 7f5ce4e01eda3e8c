# K885: a new flow took a collapsed link that others had left

Found by `search-faults` (seed 990009026), and [traced earlier](../trunk-detours.md). The flow lost 0.3 to 0.7 s.

**Cause.** A vacated bottleneck sheds nothing, so its path had the best score although the ingress knew its capacity.

**Fix.** A new flow prefers a timely path with capacity for its audio. The change had been withheld because `caller_leaves_a_black_hole_behind_a_congested_link` failed with it.
That scenario now passes its own seed and 12 new ones with it (simulated).

**Test.** `PathSelectorTest.NewFlowAvoidsABottleneckWithoutCapacityForItsAudio` fails without the fix.

**Cost.** Not measured. A new flow can start on a longer path for as long as the ingress remembers the bottleneck, which is 20 s.
