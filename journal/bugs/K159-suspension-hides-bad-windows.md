# K159: a suspended receiver counts too few bad windows

## How it showed

A model-run test of the receiver saw 16 of about 27 once, after a suspension of 130 s. In memory it repeats, with 12 of
27.

## Cause

One window was judged per maintenance, by the packets not yet reported. The first packet after the suspension set those
to zero for all remaining windows.

## Fix

All overdue windows are judged at once, before any new packet is recorded.

## Test

`CallStatisticsTest.EveryWindowOfASuspensionIsBad` fails without the fix.

## Cost

None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- A pause of 31 s counted 6 bad windows, and stalls gave neither `path_too_slow` nor a false `connected`.
