# The simulator at 150,000 calls

**Goal.** Play scenarios/extra/world_wide.toml, 20 s of 150,000 audio calls on 320 relays, in 20 minutes on 32 cores and 48 GiB.
**It has not been run at that size,** because no idle machine was available. These runs had fewer calls, on a machine at a load of about 100, seed 1:

| Calls | CPU time | Peak memory | Result |
|---|---|---|---|
| 1,500 | 242 s | 1.06 GiB | |
| 15,000 | 1,440 s | 5.47 GiB | 99.92% of audio on time, 1.16% bad windows, longest gap 697 ms |
| 150,000, extrapolated | 13,400 s | 50 GiB | |

20 minutes then needs 11 busy cores on average. Memory is the nearer limit.

**Where the memory goes,** by heaptrack with 6,000 audio callers, per caller: message segments 44 KB, links and connections 39 KB, cipher keys 15 KB,
`Client` 10 KB, and everything of the lab 10 KB. The profile of CPU time is flat: no function has over 4%, and the engine's largest, the event queue, has 3%.
So both are the product's, and the engine has little left to give.

| Change | Gain by itself, 6,000 callers, one thread | Decision |
|---|---|---|
| A caller's store keeps no spare segment | 949 to 924 MB | Not kept. The runs above had it, and the prefetch. |
| Segments of 2 KiB for a log with few small messages; a standby link holds 8 KiB for its heartbeats | 949 to 817 MB, with other commits between the two | Not kept: it freed memory at an acknowledgement, while a pointer to it may be in use. |
| Segments of 1 KiB, up to eight, so that audio fits too; released ones live as long as full ones | 253 to 220 MB with 1,000 callers, and identical reports | Kept |
| Prefetch a caller's state before its events | 25.6 to 26.0 s, then 28.7 to 23.3 s: within the noise | experiments/simulator_prefetch.patch. Measure it on an idle machine. |

That saves 33 KB per caller. But a run of 15,000 calls at 7fd1dbda had 4.85 GiB when it was ended at 4 of 20 s, before the region's loss. So the full size needs at least 43 GiB (extrapolated),
and 48 GiB is not shown to suffice.

One store for all callers of a partition was rejected: each caller has its own clock, and a store expires messages by one. On a saturated machine, six threads at low priority
played fewer datagrams a second than one, because each step of 0.25 ms waits for the slowest.

Not tried: computing the report's figures during the run, which would save 0.8 KB per caller and second.
