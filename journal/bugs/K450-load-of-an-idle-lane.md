# K450: Audio stayed shed for the load of flows that had left

## How it showed

After a cut of a 1 Mbit/s link with 0.74 Mbit/s of audio, the controller counted 1.1 Mbit/s and shed a call for over 8 s (simulated, 2 of 6 seeds).

## Cause

A report without rates means that the previous ones apply. A lane whose flows had moved to a sibling had no rates to list, and kept reporting for a minute.

## Fix

Such a lane lists one empty bin. None of the 6 seeds fails. `LanePoolTest.LaneWhoseFlowsHaveLeftOffersNoMedia` covers it.
