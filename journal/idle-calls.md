# Wake-ups of a muted call

**Problem.** With both ends muted, the SDK of 0.2.1 woke 36 to 40 times a second (real, voluntary context switches). Twenty were maintenance. The rest were four
reports each way, heartbeats, echoes and their answers, each at a time of its own, and timers for delayed acknowledgements.

**The floor.** A report interval needs three wake-ups: the tick, the relay's answer and the peer's report. Standbys add about one a second. So 250 ms cannot give fewer than 13, and 375 ms gives 9.
Beyond 400 ms, one lost report would make the call unreachable.

**Design.** `IdleMonitor` runs maintenance only at that tick, so that heartbeats share its datagram, and acknowledges on arrival. Media or a fault ends the state before anything is decided,
and no threshold of failover changes, which is why promise 3 holds at an unmute. The driver postpones its timer before a long sleep, or each answered datagram's timeout would still wake it.

Simulated on `MemoryMesh`, with random delays and 10 s of mute per seed. The loss is on every hop.

| Variant | Wake-ups a second, clean (30 seeds) | At 2% loss (250 seeds) | False `unreachable` at 2% |
|---|---|---|---|
| Never idle | 45.1 | 46.7 | 0 |
| Idle, and the peer's silence is suspected 125 ms later | 9.8 | 24.3 | 3 |
| Idle, with the usual threshold | 9.8 | 30.0 | 1 |
| And not idle for 20 s after a fault | 9.8 | 42.8 | 1 |
| And a lost datagram of the primary link is such a fault (chosen) | 9.8 | 46.6 | 0 |

Another 250 seeds with longer trunks gave 1, 1 and 0 for the last three rows, and 0 for the first. The counts are small, but the cause is plain: one lost report and a late second one pass 800 ms.
So a lossy link saves nothing. Loss on the trunk alone shows only as a late report, and was not measured.

With a crash of either primary or a cut trunk up to 200 ms before the unmute, the longest gap over 30 seeds is 386 ms both with and without the idle state.
On real processes without loss, in one run each, the two ends woke 9.5 and 9.6 times a second. The second row's variant gave 8.4 and 8.8, and 7.5 over TLS.

**What failed.** The first version gave 14.4 at one end. The detector of a silent downlink expects a stream of packets, and fired 3 ms before a delayed acknowledgement. An echo at every tick, which is answered
at once, left the alarms after acknowledgements of header contexts. The figures above are with the detector off in an idle call. It now runs only while audio arrives.
