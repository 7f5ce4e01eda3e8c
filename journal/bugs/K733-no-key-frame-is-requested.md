# K733: no key frame was requested, and `quality` showed no freeze

**Found by** model-run tests of the SDK and of a recorded mesh, on real processes, with encoders that make key frames only on request.

| How it showed | Cause | Fix in `DecoderModel` |
|---|---|---|
| No picture after a move to another device (10 of 10), or after the loss of a layer's first key frame (24 of 24) | A layer started as decodable, at whichever packet came first. | It starts at a key frame. Other packets wait for one deadline, and then count as a gap and as the start of a freeze. |
| A shared screen stayed stale after the loss of its last frame (16 of 16) | Only a later packet revealed a gap. | Two reports with the same count reveal it too. |
| An ignored request was final | Only a further gap repeated it. | It is repeated every 3 s while undecodable frames arrive. |

If the sender's key frames are neither marked nor larger than its other frames, a receiver cannot tell whether it has one. It then requests one at the start only if it has a predecessor or has lost a packet that was sent after the sender heard it.
A count that still grows causes no request, because that is what a shed layer looks like.
A version that excused the whole first second left such a sender's picture frozen after a loss in it (`UnmarkedVideoTest`, then an expected failure). Its reason was that a new link loses some packets of the upper layers in simulation,
and makes a second key frame for them. That is now the accepted cost, as for marked video.

The first fix also counted a freeze from a frame that was dropped before the call had connected. Video at 1 frame a second then had one in 10 of 10 flows, which the case of
[K128](K128-slow-video-counts-as-freezes.md) found. A freeze before the first picture now starts a second after the first report at the earliest.

**Cost.** A receiver that joins over a long path can cause a second key frame. A layer that is shed with packets under way causes one request.

**Tests.** `VideoStartTest`, `VideoFreezeTest.LossOfTheLastFrameCausesOneRequest` and `VideoFreezeTest.IgnoredRequestIsRepeatedUntilAKeyFrameArrives`.
