# K1180: `quality` omitted or invented freezes where video stops or starts

**Found by** a model-run check of a recorded mesh (599 ms for a freeze of 7.3 s, and none for 600 ms just after the start), and by a model-run test of the SDK, both on real processes.
The record of the first was not kept. A comparison with the delivered frames, in 1,200 random calls on virtual time, had 15 with over 1.1 s too little, one of them 720 ms for 6.8 s, and 37 with too much.

| How it showed | Cause | Fix |
|---|---|---|
| The shown layer stops, and another is sent but undecodable | A report that counted no more of the shown layer kept the picture up to date. | Two reports that count only undecoded packets of other layers make it outdated. One can fall between the layers of a slow picture. |
| Video resumes after a pause, and is lost | Only a layer's very first gap started the picture's time. | Any report of new video starts it. |
| A pause of video in an outage counted as a freeze, and a resumption did not | The receiver dated both by the first report after the outage. | Reports give the age of the last stop and start, if the peer may have missed them. |
| A freeze lasted through a pause if another admitted layer was never used | That layer counted as video. | It is ignored once any video was offered. |
| Video that was lost before the first contact gave no freeze | Only packets, the gap and the windows were estimated. | That outage is an estimated freeze. |
| No freeze within a second of the first report | The time for the first key frame outlasted that frame. | The first decodable frame ends it. |

With the fixes, 1 of the 1,200 calls differs by over 1.1 s.

**What failed.** Video of which no packet had arrived first counted as an open freeze at once, which enlarged the heartbeats of all such calls on a full link. `FullTrunkRecovery.CrashLeavesNoLastingOverload` fell to 97.99% on one seed,
and 5 of 160 seeds were under 98%, against 4 before. That freeze now counts from the first delivery or the close on, so the counts of a crashed application and of a TURN client that never got video lack it.

**Cost.** Up to 12 bytes in the reports of an outage and of the 3 s after it, if video stopped or started in it. Video that is shed from its first frame on now counts as frozen, as does a slow layer beside a fast one that is shed.

**Tests.** `FreezeRecordTest`, `FreezeStartTest` and `CallStatisticsTest.OutageAtTheStartOfThePeerIsCounted`.

**What remains.** Of several pauses in one outage, the receiver learns only the last (the expected failure `FreezeRecordTest.EarlierOfTwoPauses*`). The SDK of 0.3.0 and TURN clients report none, nor does a hang-up that a relay has stored.

The first picture has a second from the first report, so up to 1.5 s of waiting is no freeze (the expected failure `FreezeStartTest.VideoThatNever*`); 0.3.0 counted none of that wait. Without that second, slow video whose first frame
preceded the connection had a freeze, and `CallStatisticsTest.SlowVideoWhoseFirstFrame*` failed.
