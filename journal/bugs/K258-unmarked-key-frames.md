# K258: key frames that the application does not mark were often missed

**Found by** a model-run review of the figures: the [size ratio of 2.5](../reception-counters.md#freezes) had not been checked against real encoders.

**Check.** ffmpeg 5.1 encoded five sample clips of Debian's `opencv-doc` and `python3-imageio` at 640x360, 30 frames a second, and 300, 1,000 and 2,500 kbit/s. It used real-time settings with a constant rate,
and forced every 47th frame to be a key frame. That gave 324 key frames and 17,220 others, which a script classified as `KeyFrameDetector` does.

| Encoder | Key frames found at 2.5 | Other frames taken for one | Requests found answered at 2.5 | At 1.5 |
|---|---|---|---|---|
| x264, `zerolatency` | 96% | 1.1% | 96% | 100% |
| VP9 | 67% | 1.1% | 66% | 91% |
| VP8, key frames of at most 9 mean frames | 44% | 1.0% | 48% | 81% |
| VP8, at most 3 | 17% | 1.0% | 35% | 82% |
| All | 56% | 1.1% | 61% | 88% |

The last two columns count any of the six frames from the key frame on. A missed answer prolonged the freeze to the next large frame, and caused another request after 3 s.

| Option | Result |
|---|---|
| A ratio of 1.5 for all frames | It finds 80%, but takes 6% of the others for key frames, which ends any freeze within about half a second. |
| 1.25 for the six frames after a request | It finds 95% of the answers, but takes 46% of ignored requests for answered. |
| **1.5 for those six frames** | 88% and 13%, where 2.5 gives 61% and 2%. |

**Cost.** The freeze of an encoder that ignores requests is cut short more often.

**Test.** `VideoFreezeTest.SmallKeyFrameThatAnswersARequestEndsTheFreeze`, which failed without the fix.

**What remains.** The sizes of key frames and others overlap, so no ratio separates them (the expected failure `KeyFrameDetectorTest`). Such figures have `are_freezes_estimated`, and `wovenline_send_key_frame` makes them exact.
