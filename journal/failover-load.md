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
