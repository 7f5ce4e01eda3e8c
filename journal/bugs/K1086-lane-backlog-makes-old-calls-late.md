# K1086 and K1087: no call stayed whole on an overloaded link of about 1 Mbit/s

Found by a model-run test of the core on real processes, as two bugs.

## How it showed

Sixteen calls shared a link for nine. The five oldest had 61 to 94% of their audio for as long as that lasted, with ages of 365 ms on a path of 60 (K1086).
Where callers could reach the other region's relays, they moved there, and sent twice the link's capacity (K1087).

## Cause

The admitted audio and its headers slightly exceeded what the lanes were paced at. So a backlog of 250 ms stood in the lanes, while the link showed no deficit, and without one the controller sheds no established call.
Callers took that delay for a slow route, and bypassed it ([K883](K883-calls-stay-on-a-slow-route.md)). Their unshed traffic lowered the measured capacity, until all were allowed to bypass.

## Fix

- Lanes report their backlog while audio is shed. Once established audio is shed, 60 ms of backlog and queue together confirm the estimate, and the limit leaves room to drain both.
- The relay does not offer a route that sheds audio for a bypass of its delay.

Simulated: 16 or 21 calls, queues of 40 to 200 ms, 18 or 24 runs, from 5 s after the fall.

| Variant | Old calls' audio, % | Their bad windows, % | All audio, % |
|---|---|---|---|
| Before | 51.8 | 92 | 29.0 |
| The backlog counts | 91.1 | 24 | 49.2 |
| And no bypass | 99.1 | 12 | 53.6 |
| **And the link's queue counts** | 99.8 | 4.4 | 53.2 |
| Not kept: that, and the limit leaves up to 10% for headers | 99.8 | 2.8 | 50.2 |

On 29 small scenarios of `bench/stress/audio_overload.py`, the old calls' bad windows fell from 19.5 to 17.1%, and all audio stayed at 87%.

## Test

`LastingAudioOverload`. Its scenarios have 20 to 77% without the fix.

## Cost

One optional field in a lane's report. A relay of 0.3.0 does not send it, so its backlog does not count. A probe can still overestimate the capacity behind a long queue, which costs the old calls a window.

## Two repairs before it landed

- The original case without a bypass still had 41% on real processes. Its limit stood exactly between the new and the established calls, so the rule now applies from there.
- Shedding sooner made [K723's](K723-full-link-keeps-callers.md) nearly full link worse. After a relay's crash, callers whose route lost audio selected a link between the regions, which kept the trunk shedding and themselves away.
  So a caller behind a congested trunk no longer recovers onto such a pair while its relay's probes are answered, unless its route is too slow, or has had no receipt for 1.5 s without being shed.

| 20 video calls on 1.5 Mbit/s, and a relay's crash | Seeds that stay overloaded | Mean of the longest gap, s |
|---|---|---|
| Before | 3 of 24 | 1.9 |
| The fix above | 6 of 16 | 6.3 |
| No such pair for a call that is shed | 5 of 16 | 6.4 |
| Nor while its route sheds any audio | 4 of 16 | 4.4 |
| **Nor while the trunk is congested** | 0 of 24 | 1.4 |

`FullTrunkRecovery.CrashLeavesNoLastingOverload` plays three of the seeds that failed with the fix above. The cost is up to 1.5 s before the bypass of a route that answers probes and delivers nothing, behind a congested trunk.

On real processes, one run each, the old calls of the original cases now have 99.6% of their audio without a bypass, and 99.1% with one permitted, which nobody takes. They still have 7 and 17% of bad windows.
