# K164: a stall is reported as `path_too_slow`

## How it showed

A model-run test of the SDK stopped a caller for 1.6 s on a path of 10 ms. Both callers had `path_too_slow` for 5.9 s
(`sdk/stall_is_reported_as_slow_path.py`).

## Cause

The 500 ms of slow arrivals counted from the last timely one, so one old packet after a silence was enough.

## Fix

They count from the first slow arrival.

## Test

`CallStatisticsTest.BacklogAfterAStallIsNoSlowPath` fails without the fix.

## Cost

When a path becomes slow in mid-call, the reason comes later by the rise of its delay. The status does not.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- A pause of 31 s counted 6 bad windows, and stalls gave neither `path_too_slow` nor a false `connected`.
