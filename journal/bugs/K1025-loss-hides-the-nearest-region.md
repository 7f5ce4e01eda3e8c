# K1025: loss hid the nearest region

**Found by** the simulation of the [region measurement](../region-measurement.md). At 15% loss each way, the nearest region was left out in 72 of 4,000 measurements, so the call was placed in another.

**Cause.** Each region got three probes in the first 240 of the 450 ms, whether or not one was answered.

**Fix.** A region that has not answered gets two more, at the same pace. That misses it in 8 of 4,000.

**Cost.** Up to five probes in place of three for a distant or dead region. The limit of 450 ms is unchanged, so a radio that takes over 400 ms to wake still gives an empty result.

**Test.** `RegionMeter.ProbesASilentRegionAgain`, which failed without the fix.
