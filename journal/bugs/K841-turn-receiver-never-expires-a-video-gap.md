# K841: the proxy of a TURN client never expired a gap in video

**Found by** a model's reading of the code for [K733](K733-no-key-frame-is-requested.md).

**Cause.** Only the SDK's report sender expired the gaps of `DecoderModel`. In a relay's proxy, every video packet after the first loss therefore waited for ever: 24 bytes each until the call ended, and a freeze in `quality` that never finished.

**Fix.** Each delivery of video expires the gaps.

**Cost.** None measured.

**Test.** `ReceptionMonitorTest.GapExpiresForAReceiverThatRequestsNoKeyFrames`.
