# K111: the onset of a herd loses audio

Open.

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

Not tried.

## Test

tests/known_issues/scenarios/herd_onset_overflows_detours.toml is expected to fail.
