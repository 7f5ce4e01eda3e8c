# K273: a region's loss at 9,400 callers a relay (improved, not closed)

Simulated copies of `rated_region_loss`, all with 294 callers per worker, on seed 1. The region stays down. The last three end 3.5 s after its loss, which is too short to
judge bad windows.

| Workers | Code | Longest gap | Degraded calls |
|---|---|---|---|
| 4 | cb43185 | 379 ms | 284 of 3,525 |
| 16 | With spare lanes, before the callers' path table | 2,534 ms | 1,714 of 14,100 |
| 16 | 1cae52b5, with the path table | 330 ms | 29 |
| 16 | The same, with a lane on every worker | 304 ms | 0, for 4% more bytes on trunks |
| 32 | 1cae52b5 | 369 ms | 2,698 of 28,200 |

## Cause

The counters of the second row show the following. Each survivor detours over 100,000 packets in the first half second, many of them toward the dead region's other relay. Trunks that
were idle, and so have one lane, carry 170 to 190 Mbit/s of audio a moment later. Then a worker sheds nearly all of its own callers (limit 97), and one still sheds a second later.
That it is the worker of such a lane is inferred, since the counters are per relay: the surge grows with the relay, and a lane's core does not. The fourth row supports it.

The gain of the third row came with the callers' path table, and not from a change of the relay. It was not isolated further.

## Second pass

With [shedding by the model](../cpu-shedding-model.md) and placement by load, no worker of the full scenario shed a call up to 11 s, where the run was ended. One cause had been that a route's probes took the limit of
its lane's worker. But 3,489 callers were still degraded. A trace showed one worker 174 ms behind, and a trunk with 1,452 flows still measured at 0 Mbit/s half a second after the loss: an idle lane
reports once a second.

| Option | Verdict |
|---|---|
| Report a surge at once | A measurement and a dial still take 200 to 300 ms. Not built. |
| Several lanes on every trunk of a busy relay | Thin lanes would cost an estimated 15 to 35% more CPU for audio. Not built. |
| Several lanes on its idle trunks only | Chosen: they carry nothing that could be batched. |

The copy with 16 workers then had 3 degraded calls, no bad window and a longest gap of 380 ms (7fd1dbda, which has other changes too). **The full file has not run to its end.**

`extra/rated_video_crash` adds video and a relay's crash. With one worker per relay and 881 calls it meets its bounds, and misses two targets: 1.08% bad windows and a gap of 480 ms.
All of them are at the region's loss, where the worst flow misses 10 packets.

## Third pass

That copy with one worker per relay now has 0.20, 0, 0 and 0.04% bad windows on seeds 1 to 4, and gaps of up to 333 ms (simulated). So one seed misses the target of 0.1%. The gain was not bisected.
A quarter of the calls has no bad window, so the rest follows the load.

In a trace of the region's loss alone, each relay of the nearest region doubles its callers and is saturated from then on. It reads up to nine times its usual datagrams for 130 ms, with a queue of up to 33 ms, and
lowers no limit. The worst flows miss 7 or 8 packets in the first 0.4 s.

**What failed.** Sending deferred copies 50 ms earlier, to cover that queue (`kMinDeferredTimeLeft` of 170 ms): 99.958% of the audio against 99.954% on four seeds. It was not kept.

No test in CI shows this part, since one seed takes minutes.

## Next

1. Run both scenarios at full size, with the region's return.
2. A trunk with light traffic still has one lane when a surge arrives.
3. Every packet for a dead neighbour is still handed to the worker of its lane, only to be detoured there. Decide that on the call's worker.
4. Shed transit before a worker's own callers.
