# K111: the onset of a herd loses audio

Partly fixed.

## How it showed

Model-run measurements of `herding_planes` on 57 machines had 1.19% bad windows, all at the onset. See
[several machines](several-machines.md).

## Cause

200 audio calls show it in the simulator, with the same ratio of load to capacity: 16 to 65% bad windows on 8 seeds, with a mean of 39%
(ec7ab6e: 48%). With ten times the detours' capacity, 4 seeds have none.

No capacity of an idle detour is known. The worst flows lose 5 to 7 packets in the first 0.35 s, and move to the cheapest detour. They
lose another 12 to 17 packets there before they move again, 1.25 s after the fault.

The recovery traffic that sustains a collapse has no failing seed; see [trunk onset](trunk-onset.md). Neither it nor the queue drops of
`herding_cut` were investigated.

## Fix

A trace showed that the first evacuation was right, and that three later moves did the damage:

1. One late acknowledgement ended the collapsed link's outage, so all flows returned as after a false alarm, and were then duplicated
   into the detours. Flows that are mostly audio now return only after a timely probe.
2. The collapsed link reported no bottleneck once it was empty, and so was an offload's target of unlimited capacity. Such a path is now
   excluded while it has a long queue.
3. The detours' first notices counted the replayed audio, so flows left two detours for the one that had not reported yet. For 0.6 s
   after a failure, an offload now needs more load than the replay explains.

| Variant, simulated | Seeds | Mean bad windows | Longest gap |
|---|---|---|---|
| Before | 12 | 45.6% | 733 ms |
| 1 | 8 | 18.1% | 981 ms |
| 1 and 2 | 8 | 13.9% | 230 ms |
| 1, 2, and no target with a probed queue of 25 ms | 8 | 7.9% | 378 ms |
| 1, 2, and 3 for 0.4 s | 8 | 3.8% | 312 ms |
| 1, 2 and 3 (chosen) | 12 | 1.9% | 284 ms |

Excluding every target with a long queue, even of known capacity, kept flows on a thin detour beside TCP and cost 2 to 5 points of audio.

## Cost

A detour that holds 60 to 100% of its new audio is offloaded up to 0.4 s later.

## What remains

The replay still overflows detours that hold less than twice their audio, before any feedback can arrive.

A simulation of 320 relays and 53,000 flows had a background call with a gap of 1.9 s, after a cut, a narrowed detour, a crash and a
pause. `herd_with_further_faults.toml` has those events on 14 relays, with churn. It did not show that gap: the longest was 655 ms before the fix and 575 ms after it,
on 4 seeds of two variants. But 5 to 23% of the herd's windows are bad, about as before, so it is an expected failure. In one trace the
worst flows lose about 20 packets when their egress pauses, and some of their detours cross the narrowed link. A higher score for paths
with a full bottleneck gained nothing. The callers' recovery that sustains a collapse still has no failing seed.

## Tests

`PathSelectorTest` has one test for each move: `AudioReturnsAfterAFalseAlarmOnlyIfAProbeIsAnsweredInTime`,
`OffloadAvoidsAPathWithALongQueueOfUnknownCapacity` and `ReplayedAudioMovesNoFlowsOffADetourButLastingOverloadDoes`.
tests/known_issues/scenarios/herd_onset_overflows_detours.toml is still expected to fail.

## Test of the fix

A model-run test found a regression in simulation. The first version also kept audio off a detour with 35% loss, so calls stayed shed on a narrow one, with gaps of
many seconds. Only a queue now bars a target. `LossyDetour.TakesTheAudioThatANarrowOneWouldShed` fails without that. On 4 seeds, the herd's bad windows rose from 2.4 to 3.1%.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The case with a lossy detour passes on real processes, with 98.9%.
