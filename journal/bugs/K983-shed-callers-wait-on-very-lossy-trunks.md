# K983: shed callers do not bypass trunks that are full and lose 80% (partly fixed)

A regression against 0.3.0, which is undone. **Found by** a model-run test of [K1087's fix](K1086-lane-backlog-makes-old-calls-late.md), on real processes.

**How it showed.** All trunks between two regions are capped and lose 80% one way, and the callers' own links to the other region are clear. Flows had gaps of 11 s in 4 of 6 runs, against at most 3.8 s on 0.3.0.

**Cause.** There were two. The trunks shed more audio than on 0.3.0, and for longer ([K1200](K1200-severe-loss-sheds-too-much-audio.md)). And since K1087, a shed caller takes no link between the regions, because that link usually crosses the same bottleneck.

**Fix.** K1200's, and a trunk that sheds audio at over 55% of random loss counts as a narrow one, which its callers may bypass. No call stays whole on it, so there is none to protect. The relay sets a flag that the SDK of 0.3.0 knows.

| Simulated, 12 or 16 seeds | Audio, % | Mean of the longest gap, s | Audio if the callers' links share 60% of loss and the cap, % |
|---|---|---|---|
| 0.3.0 | 82.2 | 1.2 | 89.1 |
| Before | 79.4 | 5.7 | 83.1 |
| Not kept: the relay reports its route's loss, and the caller does not wait | 83.1 | 2.5 | Not run |
| K1200's fix | 82.0 | 1.3 | 87.9 |
| Not kept: that, and a bypass while any layer is shed | 94.0 | 0.6 | 80.4 |
| **That, and a bypass while audio is shed** | 86.4 | 0.7 | 86.6 |
| Not kept: the same without its wait of 1 s | 88.5 | 0.6 | 84.3 |

A threshold of 40% took the bad windows of a link with 45% of shared loss from 10 to 26%.

**Cost.** The last column: trials of a bypass load a link that the callers share.

**What remains.** On 32 other seeds, 12 have a gap over 1 s, of up to 2.5 s. 0.3.0 has 16, of up to 6.8 s. With 70% of loss on trunks of 1.5 Mbit/s, the longest gap is 3.5 s against 11 s.

**Test.** `CongestionRegression.CallersBypassTrunksThatShedAudioAtSevereLoss`. `callers_wait_on_very_lossy_full_trunks` is the expected failure, whose bound fell from 13 to 3.2 s.

**On real processes,** on a busy host, three runs of the original case had gaps of 0.45 to 0.58 s, against 3.5 to 9.5 s before.
