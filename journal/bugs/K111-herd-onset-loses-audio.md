# K111: the onset of a herd loses audio

Partly fixed.

## How it showed

Model-run measurements of `herding_planes` on 57 machines had 1.19% bad windows, all at the onset. See
[several machines](../several-machines.md).

## Cause

200 audio calls show it in the simulator, with the same ratio of load to capacity: 16 to 65% bad windows on 8 seeds, with a mean of 39%
(ec7ab6e: 48%). With ten times the detours' capacity, 4 seeds have none.

No capacity of an idle detour is known. The worst flows lose 5 to 7 packets in the first 0.35 s, and move to the cheapest detour. They
lose another 12 to 17 packets there before they move again, 1.25 s after the fault.

The recovery traffic that sustains a collapse has no failing seed; see [trunk onset](../trunk-onset.md). Neither it nor the queue drops of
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

## Returns to the collapsed link

A later trace showed that the worst flows lost 17 to 29 packets one to three seconds after the fault. Detours at 85 to 100% of their capacity offloaded them
to the collapsed link, whose loss or ended notices hid how little it could take. Audio that still fits now moves to no path that has loss or a queue and is,
or just was, a bottleneck. `AudioMovesToANarrowLossyPathOnlyIfItDoesNotFit` fails without that.

| Excluded targets; simulated, 40 seeds | Mean bad windows |
|---|---|
| None | 5.5% |
| All with loss or a queue, which would also bar a wide lossy detour | 2.3% |
| Those of them that flows have just left | 3.4% |
| And those of them with a bottleneck (chosen) | 2.3% |

Detours with 8% loss, 32 scorecard cases and 300 seeds of the fault search gave the same results as before. `herd_with_further_faults` did not improve: 11.2 against 10.3% on 12 seeds,
from one seed. Its worst flows lose their packets in the 0.4 s after their egress pauses. The cost is that a detour can stay 85 to 100% full.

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
Its scenario passes since [K700](K700-second-replay-after-a-collapse.md).

## Test of the fix

A model-run test found a regression in simulation. The first version also kept audio off a detour with 35% loss, so calls stayed shed on a narrow one, with gaps of
many seconds. Only a queue now bars a target. `LossyDetour.TakesTheAudioThatANarrowOneWouldShed` fails without that. On 4 seeds, the herd's bad windows rose from 2.4 to 3.1%.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The case with a lossy detour passes on real processes, with 98.9%.
- About 60 simulated cases of detours showed one regression, from K208's first fix: a cut onto capped detours near the
  deadline had 90.6% of audio, against 95.5%.
