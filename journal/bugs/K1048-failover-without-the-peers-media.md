# K1048: a relay's crash cost Chromium up to 3.7 s if its peer was muted or shared the relay

**Found by** a model-run test of the clients: 6 of 6 calls with a muted peer, and 8 of 18 in one region. A capture of the second case had 5.6 s.

| Cause | Fix |
|---|---|
| A controlled agent selects the offered pair only once it receives data on it. | The standby sends a Binding indication without a fingerprint, which libwebrtc takes for data and then drops. It does so from the first response on that pair until the client moves, unless the peer's data flows. |
| Two instances that start at once refused each other's first report, whose stamp had the 20 ms of the client's link. The first check then went to the dead relay, and Chromium repeated it only after those of all other pairs. | The first report has no such allowance, and an instance that has taken over answers a new instance of the peer at once. |
| If both clients have two networks, one's check from the dearer network raised the cost of the other's offered pair, which that then pruned. | For 500 ms the standby passes only checks from networks that cost no more than the one that was in use. |

The first fix alone left 3 of 12 directions of the second case at 1.1 to 1.2 s.

**Tests.** `TurnFailoverTest.TakeoverSendsDataOnTheOfferedPair*`, `TakeoverPassesACheckOfADearerNetwork*` and `TurnSharedRelayTest.FirstChecksAfterACrash*`, which failed without their fixes. On real processes, the finder's script had gaps of 0.3 to 0.6 s with a muted peer, and 0.3 to 0.6 s in 12 calls in one region.

**Cost.** Up to about 30 packets of 20 bytes for each takeover. A takeover on a dearer network starts up to 500 ms later.

**What remains.** With two networks at both clients, 1 of 8 directions had 1.2 s and the others 0.4 to 0.8 s, where they had had up to 5.6 s.
The incomplete records of two participants that lose one relay lack their gap (`TurnSharedRelayTest.CrashIsExpected*`). The last sequence number that it delivered ends with that relay.

## The missing event

Those two participants also got no event. Their standby cannot tell the crash from a cut of its trunk, which costs no audio, and its listing had replaced that of the failed relay before the control nodes confirmed the failure.

They now write `no_relay` for a client that was taken over after the failed relay's last report, unless the successor has reported a degradation. It is dated before the successor's status, and the next listing repeats that, for a reader that ignores the times.
`TurnCallerMonitorTest.CrashIsReportedAfterAHealthyTakeover*` failed without that. On real processes, all six participants of three calls had the event for gaps of 0.5 to 0.7 s.

**Cost.** A shared relay that is cut off from its neighbours and the control nodes, but not from its clients, gives them the same event of about 0.6 s without any loss.
