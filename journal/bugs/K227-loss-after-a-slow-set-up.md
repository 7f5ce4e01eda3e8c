# K227: loss just after a slow set-up was not reported

Found by a model-run fault search (seed 130000108). A call connected 0.96 s after its start, lost seven packets in the next 5 s, and stayed `connected`.

## Cause

Loss in the first second is excused by its send time, which is a lower bound. By reading, the bounds just after a late first contact were wide enough to excuse four later packets.

## Fix

After a first contact later than 800 ms, send times excuse nothing, as was already so after one later than 1 s.

## Test

`loss_just_after_a_slow_set_up_is_reported.toml` has a violation without the fix.

## Cost

Such a call can be `degraded` for loss in the last part of its first second.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- No more joins were degraded than before.
