# K165: a false `connected` after an outage

## How it showed

A model-run test of the SDK stopped a caller for 4 s. Its peer went from `unreachable` to `connected` for 80 ms, and
then to `degraded` (`sdk/false_connected_after_outage.py`).

## Cause

After 2 s of silence, a return counts as a first contact, at which the peer's report of hearing nothing is ignored.

## Fix

If the same epoch was heard before the silence, that report gives `degraded`.

## Test

`CallStatisticsTest.PeerOfAStalledCallerIsNotConnectedWhileItsLossIsRecent` fails without the fix.

## Cost

None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- A pause of 31 s counted 6 bad windows, and stalls gave neither `path_too_slow` nor a false `connected`.
