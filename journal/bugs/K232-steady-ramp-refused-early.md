# K232: a steady ramp of calls is refused before the CPU is full

Mostly fixed. A model-run comparison found it: the forwarding benchmark had about 23 of 400 calls refused, against 3 on ec7ab6e.

## Cause

[K58](K58-cpu-admission-overshoots.md)'s fix extrapolates the load linearly, but larger batches flatten it from 0.7 on. In a real trace, loads of
0.43 and 0.64 gave an estimate of 0.86, which closed the relay at 333 callers.

## Fix

If the load rose by under 0.25 and the callers by under a half, the relay is saturated only at an estimate of 1, not 0.85.

Simulated. The first two columns are the benchmark's video calls in 3 s, on 4 seeds. The last is K58's burst of 2 s.

| Variant | Refused of 440, which fit | Seeds that shed video, of 600 offered | Mean bad windows (seeds) |
|---|---|---|---|
| No extrapolation, as in ec7ab6e | 0, 0, 0, 0 | | 16.7% (4) |
| Before | 15, 43, 0, 45 | 0 | 1.8% (40) |
| A burst needs a third more callers | 15, 43, 0, 11 | | 1.4% (16, as before) |
| No extrapolation of a rise under 0.25 | | 4 | 4.2% (16) |
| Saturation at 1 for every rise | 0, 6, 0, 10 | | 3.6% (16) |
| The same for a rise under 0.25 | | 1 | 4.1% (40) |
| And under half more callers (chosen) | 0, 6, 0, 4 | 2 | 2.3% (40) |

## Cost

A ramp past capacity can again admit enough calls to shed video1 and video2; its audio stayed whole. The real benchmark was not repeated,
because no idle machine was available.

## Test

`PlacementTest.GradualRiseOfTheLoadSaturatesARelayOnlyIfItExtrapolatesToFullLoad`.
