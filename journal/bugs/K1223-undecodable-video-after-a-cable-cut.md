# K1223: video0 stays partly undecodable after a cable cut (open)

**Found by** model-run [simulations of herds](../trunk-detours.md#the-herds-after-these-changes). All figures are simulated, on scenarios/extra/cable_cut.toml from 6 s after its cut.

**How it shows.** On seeds 101 to 103, 99.8 to 99.9% of video0 is on time, and only 92.3, 96.2 and 94.2% of its frames are decodable. The target is 97%.

**Cause.** That scenario's encoders send a key frame only every 3 s, so each missed packet costs about half of that. Why 0.1 to 0.2% of the packets are still missed on the detours was not traced.

**Tried.** With `key_frames_on_demand`, seed 101 has 97.4% of decodable frames, but misses 0.9% of the packets. That is another workload, and no fix. No change to the mesh was tried.

**Test.** `CableCut.LeavesTheLowestVideoLayerDecodable` requires 88% of the frames and 99% of the packets on seed 101.
