# The load that failover puts on a narrow detour

**Problem.** After a cut onto a capped alternate path, audio had gaps of several seconds
(`tests/independent/reproductions/narrow_alternate.toml`), although the path held three times the audio. All figures
here are simulated.

**Cause.** Traces of each trunk showed three loads that arrived within 200 ms:

1. All video, with about 170 ms of unacknowledged video in one burst.
2. The audio up to four times: to the egress, to both standbys, and once more because a dead trunk looks overloaded
   just before it is suspect. The ingress kept copying to both standbys for 650 ms. One trace had about 5.5 Mbit/s of
   audio on a cap of 3.6, for 1.9 Mbit/s of originals.
3. The queue then made the detour's own trunks suspect. They failed over to their siblings, into the same queue.

The measure below is the share of bad audio windows in 55 generated scenarios: 3 or 4 regions, a cut of the direct link,
and detours whose caps hold the audio, with queues of 0 to 200 ms. With the caps removed it was 0%. The steps were
chosen on these same scenarios.

| Step | Bad windows |
|---|---|
| Start | 9.6% |
| Video ramp, and no video on untried detours | 7.8% |
| A probe at once after a failure; its answer ends the standby copies | 7.7% |
| The standby in the egress's region replaces the egress | 6.0% |
| Replay at the original spacing; the ingress's standby copies wait for the answer; no overload copies just before suspicion | 2.4% |
| The same without the replay | 3.6% |
| The same without that wait | 5.3% |
| The same with one copy only, which would lose the audio in flight when a region dies | 0.8%: not chosen |
| **Final: the second standby's copy waits as long as its deadline allows** | **2.5%** |
| Final with `ramp_moved_video = false` | 7.6% |

I expected video to be the whole cause, and the ramp alone gained little. The copies of audio mattered as much, and
neither fix works without the other. A slower ramp (2 s per doubling) gained nothing: 2.2% against 2.1%.

The last two rows include a new congestion backoff, which changed the figure for cuts from 2.6% to 2.7%. It did most of
the work for 34 scenarios with 45 to 70% loss in place of the cut: 13.1% at the start, 7.0% with the changes here, and
2.0% with both. `narrow_alternate.toml` had gaps over 1 s on 2 of 24 seeds; `scenarios/extra/narrow_detour.toml`, which
adds 45% one-way loss, now has no bad window on 24 seeds and no gap over 217 ms.

**Cost.** A failover onto an untried region pair loses about half a second of video even where the detour is wide.
`failover.toml` fell from 99.98% to 98.6% of video0 (target 98). Remembering what each region pair has carried keeps the
later faults of that scenario cheap.

**Not built.** Measuring each backup in advance with a packet train would keep video on wide detours. But a train long
enough to tell 20 Mbit/s from 3 blocks a link of 0.1 Mbit/s for a second, and one ingress does not know how many others
will move. A slow start in each trunk would also delay every new call's video, since most trunks of a large mesh are idle.

**Wrong guess.** At first the video that had not moved yet stayed on the old path even when that had collapsed. In
`herding_small` that link then dropped 21% and 51% of its bytes on two seeds (target 5). Such video is now dropped at the ingress.

**What remains.** A cap of about twice the audio can still overflow: 9 of the 55 scenarios have a bad window. I suspected the
callers' own copies, but the figure stayed at 2.6% once those ended earlier. A transit relay has no probes, so it sends both standby copies without waiting.

## A lossy path beside a full one

One real run of `narrow_detour.toml` failed at 97.8%: a flow was still on the link with 45% loss after 7 s. Flows never
moved to a path that sheds, and the link advertised about 24% loss, because its estimate follows a jump slowly. From 30%
loss a path now gives up its flows to any that carries all audio, and the trunk reports a quicker estimate.

| Estimate | Failing seeds, from 101 | `probe_storm`, seed 1, kbit/s |
|---|---|---|
| No change | 2 of 32 | 986 |
| Over 1 s, from 28% | 2 of 48 | 986 |
| Over 0.8 s, from 23% | 2 of 48 | 1,138 |
| **Over 0.4 s, from 25%** | 0 of 32, and 0 of 48 from seed 201 | 1,113 |

The promise outranks the target. The quicker estimate without the new rule for moves gained nothing.

## Protection against a cut

The second route of a long path preferred to share the region pair, so it covered a crash but not a cut, and whether a
path needed it assumed a detour of 20 ms. It now uses the real backup's delay, and avoids the region pair if the packet
has time for that. On 60 generated meshes with uneven regions, missed audio fell from 0.007% to 0.005%.

## Copies and probes on a full link

**Problem.** Behind a bottleneck, a failover's own traffic kept the link full. With three calls, path probes and their replies
rose from 66 to over 200 a second, because each standby became an ingress for a few reports and probed like any other. A
crash sent each audio packet up to four times across the same cap. The stress figures below are bad windows on seeds of
`bench/stress/stress.py`. Congestion control and shedding changed in the same hours, so each row compares one build with and without its change.

| Change | Measured on | Without | With |
|---|---|---|---|
| A transit relay no longer takes its own load for that of detoured video | Missed audio, stress seed 112 | 1.67% | 0.87% |
| The egress's advert of the cut cancels the standby copies | 92 cuts and one-way losses | 2.17% | 1.55% |
| Probes follow the audio, and backups across a full pair share one a second | Probe payload in `short_queue_lossy_bottleneck` | 150 kbit/s | 70 kbit/s |
| Probes every 200 ms across a full pair | The same | 70 kbit/s | 40 kbit/s |
| A replay across a full pair keeps its rank | `crash_behind_bottleneck`, 32 seeds | 2.04% | 1.24% |
| The packet goes to the standby in place of a copy | Longest gap there | 441 ms | 263 ms |
| No standby copy across a full pair | Longest gap, fault seed 57970 on 16 seeds | 1,146 ms | 705 ms |
| No copy on the suspect hop of a full pair | Four thin-link scenarios, 16 seeds | | Within the noise |

The probe budget did not change the audio of the thin-link scenarios measurably either: link state and acknowledgements had just been
reduced. It is kept for the bound. Its first version had one bucket, which the routine probes of nine backups kept empty. A flow
then waited 0.7 s on a silent path for any backup to be probed (fault seed 305988, a gap of 1.05 s), so failures now have a bucket of their own.

| Tried and dropped | Result |
|---|---|
| No standby copies from the ingress | Cuts 2.17% to 1.85%, but when both callers' relays die, up to 44% of a scenario's windows were bad. |
| Standby copies wait a fixed 150 ms, and 30 ms further into their deadline | Cuts 1.55% to 1.17%; 300 crashes and cuts, half with caps, 3.1% to 4.2%. |
| One detour through the outside standby, which survives a cut and a region's loss alike (commit a8c9360) | Cuts 1.60% to 0.92%, but one got a gap of 1.2 s and another scenario went from 0% to 25%. Delivery over an access link costs about twice a trunk's bytes. |
| The ingress ranks a caller's resent audio as a copy | `crash_behind_bottleneck` 1.81% to 1.40%; crashes, pauses and black holes of the stress set 0.99% to 1.40%. After a black hole the resent packet is the only one. |
| Probes wait to share a datagram with media | No measurable gain. |

**What remains.** A replay at the original spacing doubles the audio for the 170 ms that detection took, and a cap under twice the
audio drops part of it. Holding new packets behind the replay would need only about 1.25 times the audio. It was not built: it spends the
slack that a second failover needs, and after a cut the first move is usually to a sibling trunk that is dead too.

## Moves onto a path that does not work

| Fault seed | Cause | Change | Result |
|---|---|---|---|
| 107893 | Flows left 15% loss for an idle link of 0.1 Mbit/s, which probes pass. | The old path carries the audio during a trial of 600 ms. | 3.6% to 0.9% bad windows on 16 seeds |
| 108027 | After a partition, flows tried more than ten dead idle paths in turn, although the copy's path was answering. | A path that has not answered since the failure costs more, and is evicted first. | Gap 1,130 ms; now at most 818 ms on 16 seeds |
| 59251 | A new flow started through a black hole that had been forgotten with its idle egress. | The first audio is copied until a probe is answered. | 237 of 250 packets; now no breach |
| 205494 | A new flow starts on an idle link that has fallen to 0.1 Mbit/s and shows 2% loss. | None. A trial for new flows on links with 5% loss gained nothing. | 243 of 250 packets |

## A collapse of one relay pair

Seed 204555 showed that a cap on one pair of relays was treated as one on their regions, so flows stayed until the trunk shed their
audio. A sibling trunk that carries media with no limit and no loss disproves a shared bottleneck. The figures are the worst flow's audio, as the mean
of 8 seeds, for ten calls between two regions of two relays.

| Cap, queue, delay | Before | Relief to a sibling after 350 ms | **All flows at once, on a clear sibling's evidence** |
|---|---|---|---|
| 0.1 Mbit/s, policer, 45 ms | 95.1% | 96.6% | 98.1% |
| 0.1 Mbit/s, 30 ms, 45 ms | 91.6% | 91.7% | 93.9% |
| 0.3 Mbit/s, policer, 9 ms (`extra/relay_pair_policer`) | 95.1% | 95.1% | 99.3% |
| 0.3 Mbit/s, policer, 45 ms | 94.0% | No gain | 98.5% |

The stress set, whose caps are all shared, stayed at 0.4%. In the second row the region pair's shared audio limit reaches the healthy
trunks before the flows do.

An independent check then capped the only trunk that carried media, so no sibling gave evidence, and flows stayed shed for up to 1.7 s. They now try
an idle sibling once a minute when established audio is shed. On 8 seeds of that scenario the longest gap fell from 1,326 to 381 ms. Where the
bottleneck is shared the trial costs a little: the old calls' bad windows in 45 generated overloads rose from 17.9% to 18.5%.

## Severe loss from one estimator

`OverloadDetector` kept its own decayed loss counts for the quick estimate above. `LossEstimator`'s fast average now supplies it. On 34
lossy stress scenarios the bad windows were 0.99% before and 1.05% after, and `probe_storm` peaked at 1,193 and 1,111 kbit/s before and at 1,129 and
1,110 after (seeds 1 and 2).

That peak is on a relay with two audio flows out of the lossy region. In a trace, repair made one flow cost 530 to 790 kbit/s on a trunk of 85 ms and the other 310 to 360 on one
of 26 ms, beside about 250 of the relay's own traffic. Even with both flows on short trunks, the sum would be at the target of 1,000.

## Herds after a collapse

`herding_small` missed its 5% bound on queue drops on 6 of seeds 71 to 82, and its 4 moves on 3. Traces of a copy cut to 9 s showed four causes.

| Symptom | Cause | Change |
|---|---|---|
| One ingress put all 150 flows on the shortest detour, which dropped up to 9.5% in second 4. | The move off a collapsed trunk ran before the wide search, with one backup known. | That state triggers the wide search. |
| The same, on seed 78 | Relief came 98 ms after a false alarm, when only the shortest path had answered. The others cost 150 more. | That cost waits until the answer is due, unless a path with flows is failing. |
| The abandoned link dropped up to 22% in seconds 5 to 8. | Its trunks counted the remembered rate of shed video as media, so they probed from their full capacity and tolerated a queue. | A probe's start rate and tolerance use the measured rate. |
| Up to 5 moves | A shared collapse looks like a trunk's own until the siblings' adverts arrive, so siblings were among the targets. | A spread that includes other region pairs uses only those. |

With all four, the full scenario meets every target on seeds 71 to 82, with queue drops of at most 0.8%. The second and fourth changes
were measured only together. Stress seeds 1 to 150 had 0.54% bad windows before and 0.48% after; two unrelated protocol changes lie between those builds.
In a copy with 24 calls, the recovered link's capacity estimate was dropped at 28 and 32 s, against 27 and 30 s before.

Delaying the cost of an unanswered path during a failure too was dropped: a second failure then moved flows onto a dead path.
