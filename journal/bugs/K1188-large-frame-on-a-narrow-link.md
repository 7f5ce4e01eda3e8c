# K1188: a large frame on a narrow link is accepted and arrives incomplete (open)

**Found by** a model's reading of docs/access-links.md, and measured on virtual time beside audio, with 10 frames of each size.

| Uplink | Largest frame that arrived whole, in time on the link | Smallest that never did |
|---|---|---|
| 400 kbit/s | 250 ms | 300 ms |
| 1,000 kbit/s | 300 ms | 350 ms |

**Cause.** The frame, its headers and the audio of that time must cross the link within the deadline, less the path's delay and the clock's error. At 400 kbit/s, audio and reports take about a fifth of the link, so a frame of 300 ms needs about 400 ms.
No scheduling delivers it without delaying audio.

The SDK refuses a frame only above 400 ms of the estimated capacity. Refusing it sooner would deliver no more of them, and would also refuse frames that fit whenever the estimate is too low. That was not built.

**Test.** The expected failure `NarrowUplinkKeyFrameTest`.
