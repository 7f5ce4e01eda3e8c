# Audio around an outage of the uplink

**Problem.** `real_links_outages` failed two expectations. We compared each missed audio packet with plain UDP on the same trace, and plotted the flows with the largest excess.
All figures are simulated.

| Cause | Change | Its own gain |
|---|---|---|
| After 1 s without a datagram from a caller, its relay sent packets only to the caller's other relays. They heard nothing either, so a working downlink stayed empty. | The active link also carries audio and reports for 4 s of silence. | Missed audio of six groups of that scenario, two seeds: 9.85 to 8.75% |
| The uplink's queue arrives at once. Its expired packets emptied the ingress policer, which then dropped up to 300 ms of audio that was in time. | Expiry precedes policing. | Worst flow with an outage of 2.6 s in every 20: 86.7 to 88.1% on time. About 88.5% is possible. |

The first change's test found the second cause: its bound came from the budget, and it failed until both were fixed.

With both, and the other changes of this release, the scenario's bad windows fell from 32.3 to 31.1%, and its audio on time rose from 93.1 to 93.9% (one seed).
Its expectations hold, and all its targets are missed.

What remains: in fades to about 60 kbit/s, a video call still sends about 100 kbit/s, and one audio call's recovery sent bursts of 300 to 650.
Probes at most every 100 ms gained nothing, and batching audio while feedback is late lost 0.2 points.
