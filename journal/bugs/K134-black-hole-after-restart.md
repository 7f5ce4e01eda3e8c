# K134: A relay's restart ended the lab's black hole

## Found by

A model-run test of the operator's tools.

## How it showed

`run` had 100% of its audio where `simulate` had none (`operator/lab_restart_ends_black_hole.py`).

## Cause

The fault was sent once, to the process of that moment.

## Fix

The lab remembers which process has confirmed the fault, and tells any other at its next check. So a restarted relay can
still forward for up to 100 ms.

## Tests

`RunVerdictTest.black_hole_outlasts_a_restart_of_its_relay` fails without the fix. The original case passes.

## Cost

None.

## What failed

Nothing.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The fix was read and the original case was run. The black hole outlasted the restart, and the run failed as it should.
