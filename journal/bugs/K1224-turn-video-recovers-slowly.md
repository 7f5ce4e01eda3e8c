# K1224: a TURN client's video recovers slowly (open)

**Found by** model-run calls of Chromium beside coturn, on real processes. [The design's entry](../turn-congestion.md) has all figures and variants.

| How it shows | Cause | What failed |
|---|---|---|
| Video stutters for about 6 s when a trunk falls to half of it | The trunk's limit arrives after 0.6 to 1.2 s, and Chromium's estimate collapses meanwhile | Shorter queues, dropped retransmissions and a pause of the video. A queue of 1.5 s works, and breaks the deadline. |
| It freezes for about 2 s after a cut onto an untried path | Video returns by the routing's ramp, and a part of a WebRTC stream is useless | A ramp from 1 Mbit/s gives 0.6 s, and costs audio on a narrow detour. |
| Loss in the mesh about doubles its bytes | The mesh repairs out of order, and Chromium asks for each gap at once | Reordering at the egress at least halves the video's rate. Dropping the first NACK gained nothing on new seeds. |

**Test.** `TurnKnownIssue.VideoStaysIncompleteAfterACut` shows the second row. The others need Chromium's own rate control, so only `bench/turn/run.sh` shows them.
