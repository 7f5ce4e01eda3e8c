# K87: A partition of over an hour did not heal unless a seed crossed it

## Found by

A model-run design review.

## How it showed

A minute after the cut had ended, 2 of 6 trunks worked and a new call got no audio
(`review/long_partition_never_heals.py`).

## Cause

Confirmed: a relay forgot unreachable members after an hour, but kept the version of the control nodes' list, so it
never got them again.

## Fix

Members of the control nodes' current list do not expire. Those that leave the list do.

## Tests

`RouterTest.ListedMembersOutlastAPartitionOfHoursAndExpireOnceUnlisted` fails without the fix.

## Cost

A dead relay is dialled, once a second per neighbour, until the control nodes drop it from their list.

## What failed

Nothing.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The fix was read and the original case was run on real processes with advanced clocks. All six trunks returned, and a
  new call had all its audio.
