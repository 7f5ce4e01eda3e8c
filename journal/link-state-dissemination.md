# Link-state dissemination

**Problem.** Flooding sends each update over all 14,720 directed trunks. A fixed tree of plane, then region sends it 319
times but delivers nothing in a chain of regions. The goal is 1 Mbit/s per relay in every second.

**Choice.** Each relay computes its children in the shortest-hop tree of the update's origin, with bitsets. In planes
that is the two-level tree, and in any other graph it still spans. Digests repair what inconsistent trees miss.

All figures are simulated. Start-up comes from the routing-only harness (`DISABLED_StormAt320Relays`).

| Step | Start-up of 40 × 8 | Full adverts sent per relay (319 needed) |
|---|---|---|
| First version | 4.05 s | about 750 |
| Assume that a relay whose advert is missing reaches its own region; wait for the trunks to settle before the first advert | most relays done in 2 s, a few backlogged past 4 s | about 350 |
| Check a backlogged advert against the current tree when it is sent | 1.95 s | 320 |

Zipf regions went from 12.9 s to 7.1 s. The remaining limit there is the byte budget of the relays in the largest
region, which forward each advert to 76 peers. Direct routes work before that, because a relay knows its own trunks.

Peak rate of one relay in `probe_storm`, or in its first 8 s (marked *). The harness predicted 520 kbit/s; it does not
model repair, and the real link layer multiplied each message on a lossy trunk by probes, copies and their replies.

| Step | kbit/s |
|---|---|
| First version | 1,828 |
| Idle trunks retry probes after 100 ms instead of 20 ms; idle outages under 400 ms are not advertised | 1,354 to 1,530* |
| Urgent deltas leave out routine changes; outages under 150 ms of lossy trunks are not advertised | 1,408*: no gain. I had guessed that the origin's own updates were the load. |
| Counting records showed that 80% of the messages were urgent updates sent by second parents. Second parents now serve only the region of the failed link. | 1,129* |
| Moves between lossy paths damped | 1,248 |
| No tail probes for control messages | 1,270: no gain, reverted |
| Trunks with media report their recent loss, so the flow leaves earlier (other layers changed too) | 1,100 |
| Flows whose audio is being copied move at once, not a quarter per interval; a rise of loss is urgent only beyond 1.5 times plus 5 points (1,034 before) | 895 to 971, seeds 1 to 3 |

The same step, with the [search fix](path-search.md) for large regions, took `probe_storm_uneven` from 1,906 to between
1,044 and 1,364. With later changes to links, callers and protection routes, seeds 1 and 2 gave 986 and 941 for
`probe_storm`, and 1,285 and 1,017 for the uneven one. Seed 3 gave 1,246 and one real run 953, so the target is met only
on some seeds. The [quicker report of severe loss](failover-load.md) then moved seed 1 to 1,113.

**Remaining limit.** The peak is on a relay that carries a call out of the lossy region. Link repair sends that one flow
at 500 to 630 kbit/s. Its 39 idle lossy trunks take 220 to 350 kbit/s, in about 10 datagrams a second each, of which
about one is a routing message. Relays without calls stay under 600 kbit/s. More margin would mean
protecting that audio less.

## After the ablation

[Second parents, pings, cumulative deltas and small urgent deltas were deleted](routing-ablation.md). The peak then lay in the first seconds of the
brownout, where a log of the updates showed false outages and first reports of loss, each sent to 46 neighbours. Means of 8 seeds, whose
noise is about 30 kbit/s; the runs end 4 s into the brownout.

| Step | kbit/s |
|---|---|
| A rise of loss is batched like the change of an idle link | 1,094 |
| A relay with two lossy links confirms each outage for 250 ms | 1,022 |
| Loss under 25% waits for the routine update | 948 |

The full scenario then had 972 to 981 on three new seeds, and the uneven one 1,178 to 1,193; three of the 8 short runs were still over 1,000.
Three of those six full runs had one or two bad windows, from 5 to 11 packets that a flow lost in the brownout's first 400 ms. On two of the seeds, ed7ac4f lost at most 5.

No gain beyond the noise: no copies of control messages, charging the budget threefold on lossy links, and a slower token bucket in large meshes.
At most three link copies of audio that has a duplicate saved 70 kbit/s, but raised missed audio in brownouts from 0.045 to 0.059%.
