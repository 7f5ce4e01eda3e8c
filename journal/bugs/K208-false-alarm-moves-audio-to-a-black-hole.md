# K208: a false alarm moved audio to a relay that does not forward

Found by a model-run fault search (seed 120004597). With 15% loss against the flow and a black hole beside the egress, windows fell to 97% on 13 of 24 seeds.
0.2.0 had none, so it was a regression of K111's fix.

## Cause

Lost acknowledgements make a trunk suspect for about 20 ms. The flows then took the cheapest detour, which a search had only just found. Since K111's fix,
they return after a probe instead of at once, so each alarm cost about 150 ms of audio.

## Fix

A path with a transit relay that has answered no probe costs up to 80 ms more. The surcharge falls to nothing at 2 Mbit/s of the region, because a herd needs the capacity of untested paths.

## Test

`false_alarms_move_no_audio_to_an_untested_relay.toml` failed on 18 of 24 seeds before, and on none after. The original scenario passes 48 seeds.

## Cost

After a failure, a small region's flows can take a tested path that is up to 80 ms slower, until they move for the gain.

## What failed

- A surcharge of 30 ms left 19 of 48 seeds failing.
- Copies over the recovered trunk left 25 of 48. By reading, a trunk refuses duplicates just after a stall.
- Counting the loss of acknowledgements in the evidence for suspicion left 26 of 48.

## Test of the fix

A model-run test cut a link of 120 ms, with narrow detours of 130, 160 and 200 ms and access links of 55 ms (`capped_1.2_55` of
`link_fixes3/compare_builds.py`). The longer detours make those calls late. On 96 simulated seeds, 93.9% of the audio was on time, and 96.7%
without the surcharge.

The surcharge now raises the shortest delay to at most 100 ms, which gives 96.7%. The scenario of this bug still has no bad window on 48 seeds.
`LongPathIsNotLengthenedForAProbeResult` fails without the limit.

False alarms on longer paths therefore move more audio to an untested relay: `false_alarms_on_a_long_trunk_beside_a_black_hole.toml`, which is
expected to fail, has 5.0% bad windows on 24 seeds, against 2.4% without the limit and 8.2% on 3febfcc.
With detours of 70, 100 and 140 ms and access links of 68 ms,
the surcharge still costs audio: 96.7% against 97.5% on 48 seeds, with 22% bad windows against 23%.

Applying it only to evacuations left 94.4%, and only to detours over the failed region pair 94.2% (32 seeds).

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- About 60 simulated cases of detours showed one regression, from K208's first fix: a cut onto capped detours near the
  deadline had 90.6% of audio, against 95.5%.
- After the repair, real runs showed no regression. One cut onto capped detours of 120 ms has 54% of audio against 59%
  in simulation, which five real runs did not confirm.

## Long trunks

On long paths the surcharge ends in a tie, and half of the flows took the black hole for a round trip. While a flow is on an untested path and the path that it left is healthy again,
that path now carries its duplicates, as in a trial. `false_alarms_on_a_long_trunk_beside_a_black_hole` fails on 10 of 40 new seeds without that and on none with it (simulated), and is a regression test.
