# Four WebRTC clients through two rolling restarts

The fixes of [K739](bugs/K739-client-timers.md) to K746 had each been checked with one script and one client. `bench/turn/rolling_restart.py` runs them together, on real processes.

Chromium, Firefox, aiortc and webrtcbin each hold a call between two regions 30 ms apart for 15 minutes, while all four relays get `SIGTERM` and restart, twice. The control node is not restarted. The browsers also send video.
The app reconnects after 1.5 s without audio, by an ICE restart or new peer connections. Chromium makes an ICE restart after each relay's return, as the runbook asks.

| Check | Against a capture of the clients' packets |
|---|---|
| Promise 1 | Each payload that arrives was sent by the peer, as often, and at most 400 ms before. The relays' keepalives and probes, and a takeover's repeated check, are exempt. |
| Events | Each degradation is near a loss or a gap, and ends. Each gap of over 1.5 s has one, which does not end and start again. |
| Records | Missed packets and the longest gap agree within 0.5 s for each outage, or 5 packets without one. A record may lack the time between a relay's stop and the reconnection if its `quality` is incomplete. |

The first version of the last check demanded that time too. No relay serves the client then, and `is_complete = false` says that the figures end early, so the check was wrong. The status events do have that time.

Short runs, also with `--action kill` and `--regions aa`, found K1040 to K1045, and the causes of K1048. The lab's emulator gives each client socket another IP address, which no earlier test had done.

## Results

These are real processes on five shared cores of a busy host. Successive runs had 5, 2 and 0 failed checks, all of them [K1042](bugs/K1042-reconnection-is-briefly-healthy.md). The table is of the third.

| Client | Payloads | Breaches of promise 1 | Oldest, ms | Gaps | Audio lost in each direction | `quality` |
|---|---|---|---|---|---|---|
| Chromium | 146,096 | 0 | 246 | None of 150 ms | 0 | Complete; 4 and 1 missed packets |
| Firefox | 147,449 | 0 | 193 | 4 of 2.0 to 2.8 s | 499 and 489 | Incomplete; 371 and 342 |
| aiortc | 93,349 | 0 | 131 | 4 of 2.0 to 2.4 s | 332 and 332 | Incomplete; 133 and 140 |
| webrtcbin | 89,507 | 0 | 254 | 4 of 2.2 to 2.4 s | 322 and 323 | Incomplete; 183 and 183 |

Chromium had no `degraded` event, and 56 repeated checks. Each gap of the others had an event, which ended. Chromium's five missed packets were not traced; its audio layer also carries STUN and RTCP.

## Is the incomplete `quality` true?

Yes. In a later run, Firefox's had 357 of 486 lost packets, aiortc's 128 of 319 and webrtcbin's 182 of 319. The rest fell between the stop of the client's own relay and its reconnection, when no relay served it.
Only an estimate could fill that time, and none was built: a new connection has new sequence numbers, and the stopped relay has no successor yet to which it could pass the old ones.

For drains, the check now requires a lost session for each incomplete `quality`, an outage of 1.5 s for each lost session, and a complete record. No audio may arrive outside the sessions, and the packets on time must lie between the capture's audio and all its payloads.
That last check first failed for webrtcbin by up to 31 packets, because the capture took libnice's keepalives for those of the relays. They now count as payloads, and the same capture passes all checks.
