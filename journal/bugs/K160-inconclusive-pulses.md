# K160: A clean access link stayed limited below its audio rate

## Found by

`LinkProperty.RandomConditionsNeverDuplicateAndRecoverAfterwards`, once the fix of K91 had changed its timing.

## How it showed

Ten seconds after all faults had ended, one direction was still limited to 89 kbit/s, with no video.

## Cause

Near the rate of audio, the shortest pulse often ends before any padding is due, and is inconclusive. The capacity rises
only after two successes in a row, which never came.

## Fix

After an inconclusive pulse, pulses have twice the least size until one fails.

## Tests

That test, which fails on its seed 10 with the fix of K91 and without this one.

## Cost

Such a pulse can leave about 60 ms of queue on a link that holds only audio. `thin_access` is unchanged on 80 new seeds:
no breach, and 0.10% of bad windows.

## What failed

Faster growth of the shared link's limit, a wrong guess at the cause.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Simulated: all video was back 10 s after links of 90 to 150 kbit/s recovered. In one real run on 85 kbit/s, flows
  changed routes seven times each, against never in the release; the cause was not traced.
