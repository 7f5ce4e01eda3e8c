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
