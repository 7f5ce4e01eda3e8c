# K723: behind a full link, callers could not change their relay

Found by a model-run test of the data path.

## How it showed

Behind a link that audio filled by over 20%, a relay's cut gave gaps of up to 17 s, a drain sent a third of the callers to the other region, and none returned after a restart.

## Cause

1. The trunk took every packet with a rank from 224 for a duplicate, and refused it. That included the reports with which a caller probes a standby, so no other pair became valid.
2. The pairs that did become valid used a caller's own link between the regions. A relay without trunks even sent all video layers over the peer's standby link, which overloaded the bottleneck for everybody.
3. The SDK counted refused duplicates as loss on the pair under trial.

## Fix

- A trunk refuses only audio that is marked as a duplicate. The rank only orders the shedding.
- A relay sheds video for a standby link that crosses a congested region pair.
- A receipt without any of the duplicates that were sent into a congested mesh is judged by the reports alone.
- A caller whose route is lost behind a full trunk probes a relay of its region in every scope of recovery, and moves at the first receipt.
- A pair whose egress is remote to the peer costs more in trials, and comes last while the mesh is congested. A drain waits for a near relay, and trusts it if not even probes pass.

Simulated, 20 video calls, whose audio is about 1.3 Mbit/s:

| Fault, capacity in Mbit/s | Before | After |
|---|---|---|
| Cut of a relay, 1.7: longest gap | 4.1 to 10.3 s | 0.64 to 0.75 s |
| Two drains, 2.8: audio on time | 78 to 84% | 100% |
| Restart, 2.8: callers that return, of 10 | 0 | 10 |

## Test

`FullTrunkTest`. The three original cases pass: a gap of 0.65 s, 100% of audio, and all callers back.

## Cost

Probes and a standby's audio now cross a full trunk, and displace a little video while they last. Where audio fills about 90% of the link, a cut still gave
a gap of 1.0 to 1.4 s on 2 of 6 seeds, and callers do not return while their probes are shed. That part is open: `AudioFilledTrunk.CallersReturnToARestartedRelay`.
While a full link is cut, the probes of the second relay add about 1% to the callers' bytes. So `unconfirmed_copies_end_early_behind_a_shedding_trunk` exceeds its bound
of 2.92 bytes per payload byte on 18 of 32 new seeds, against 4 before, with up to 2.97 on the six that were examined.

## What failed

- The first item alone left gaps of up to 10 s at 1.7 Mbit/s, because of the unshed video.
- Delaying the selection of a remote pair by 2 s gained nothing, and lost audio after a partition on 7 of 8 seeds.
- Giving the original to the replacement whenever a receipt was missing hurt callers with a remote primary: 7 of 8 seeds against 1.
- The higher cost of a remote egress in the recovery too made a region's crash take over 1 s on 3 of 16 seeds.
- Probes that also crossed a stalled lane added to the onset of a TCP queue, and failed `trunk_beside_tcp`. Such a lane, which holds back all video, now refuses them. That restores its own seed; of 16 seeds, 6 fail, against 5 before any of this.
- With the flow's own rank for probes, callers return on a nearly full link, but drains there had gaps of up to 2.6 s.

## Independent test

A crash behind trunks of 1.0 and 1.3 Mbit/s gave gaps of up to 635 ms, against 3 s once before.

## A further attempt

Letting a caller return to its assigned relay without a receipt, as in a drain, brought 9 of 10 back. All nine were still degraded 19 s after the restart, so it was not kept.
Without it, one seed in three stays overloaded after the crash, and the newest calls are shed for over 10 s. That begins while no caller is on a remote link, so it is the trunk's recovery (K206).
After the cut, the gaps of over 1 s that were traced are those of bystanders, which the trunk sheds for the recovery of the others.

## Measured again

On real processes, 20 video calls had all four relays replaced twice behind a full link, one run each:

| Link, Mbit/s | Stop | SDK | Worst flow, % | Longest gap |
|---|---|---|---|---|
| 3.6 and 2.8 | `SIGTERM` | This one | 100 | Under 150 ms |
| 3.6 | `SIGTERM` | 0.3.0 | 100 | Under 150 ms |
| 3.6 | `SIGKILL` | This one | 99.6 | 273 ms |
| 3.6 | `SIGKILL` | 0.3.0 | 99.7 | 272 ms |

The lasting overload of a nearly full link came from callers that bypassed its trunk, and [is fixed](K1086-lane-backlog-makes-old-calls-late.md#two-repairs-before-it-landed).
The crash itself still gives a gap over 1 s on 16 of 24 simulated seeds, of up to 3.7 s, and callers still do not return.

## Calls that stayed shed after the overload

A trace of the link and its controllers showed most of those gaps. The failover's replays and their retransmissions overload the link for 0.7 s, and the youngest calls are shed. The overload then ends.
But shed audio returned only up to 90% of the estimate, and the audio that the link had just carried takes 85 to 93% of it. So those calls waited for a probe to raise the estimate.

**Fix.** If a known bottleneck has carried all audio within 5 s and has kept 85% of its capacity, the audio returns up to 95% once the queue has drained.

| Simulated | Seeds of 24 with a gap over 1 s after the crash | Bad windows of a lasting overload by a few percent, % |
|---|---|---|
| Before | 16 | 22; 27 after a fall of a known capacity |
| Lanes send at most 1.05 times the capacity behind a queue | 14 | Not run |
| Audio always returns up to 95% | 2 | 47 |
| Once after each 5 s without shedding | 12 | 37 |
| For 4 s after a known bottleneck has carried it | 7 | 31 after that fall |
| **That, for 5 s, unless the capacity has fallen** | 7 | 26 after that fall, as without it on that build |

On 80 other seeds, those with a gap over 1 s fell from 42 to 23 after the crash, and from 42 to 28 after a relay's loss of its trunks.

**Test.** `RegionPairControllerTest.AudioThatTheLinkHasCarriedReturnsAfterATransientOverload`. **Cost.** None measured.

**What remains.** In the three gaps that were traced, the overflow lowered the estimate by 10 to 35%. About one seed in 15 stays overloaded for 5 to 20 s, with and without the fix. A link whose capacity was not known before gains nothing.
