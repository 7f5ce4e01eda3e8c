# K400 and K500: a browser's call occasionally loses 350 ms of audio when its relay crashes

`BrowserCallTest` kills the sender's relay about 3 s into a call through two gateways and 15% of trunk loss. It allows 8 lost audio packets, and usually
sees 0 or 1. One run of CI on 6bae6134 lost 16.

| Real processes, 12 calls at a time | Failures | Packets lost in the failure |
|---|---|---|
| c5c93c5e | 1 of 12 | 17 |
| 6bae6134 | 1 of 12 | 19 |

A simulated video call in that mesh kept 99.4% of its audio on each of 1,500 seeds, because no relay stalled before the crash.

**Cause.** One datagram that waited 50 ms made a relay announce overload for 500 ms, at any load. Its callers then neither doubted it nor probed their standbys, and suspected
it 500 ms later. Datagrams in flight at the announcement got that extension twice. [K500](../independent-check.md) is the same on top of the timeout of TLS.

The longest gap in ms, simulated. All relays stall for 60 ms, and one stops 10 or 240 ms later. The busy relay has a third of the CPU that it used before.

| Change | Idle, 10 ms | Idle, 240 ms | Busy | Busy, TLS |
|---|---|---|---|---|
| cb43185 | 855 to 1,129 | 680 | | |
| None | 1,113 | 675 | | |
| The extension applies once, and a worker under 20% of utilization announces no stall | 180 | 161 | 675 | 1,124 |
| The extension applies once, and a caller doubts an overloaded relay whose audio stops | 257 | 287 | | |
| **Both** | 180 | 161 | 268 | 273 |

An overloaded relay defers acknowledgements, but not audio. After 150 ms without any datagram its caller probes the standbys, and after 230 ms it duplicates and replays
audio on one that has answered. The selection, and so the video, still waits for the extended timeout.

The threshold is now 10%, because `cpu_faults` had 6.7 moves per flow at 20%, 5.7 at 10% and 5.4 without one. On real processes and a busy host, 12 of 12 browser calls then passed,
six at a time. That few runs cannot confirm the fix of a failure in one of 12. K500 was not repeated on real processes.
