# K98: After an unmute, audio was dropped on a healthy link

## Found by

A model-run test of the media path.

## How it showed

After 4 s of loss during a mute, 9 of 48 flows were under 98% in the 5 s after the unmute
(`media/unmute_after_loss.py`).

## Cause

Confirmed: the loss set the capacity to the muted throughput, and nothing lifted it without media.

## Fix

A link without video whose audio is under 12 kbit/s, or under a quarter of its highest rate, starts no measurement for
loss or delay.

## Tests

`UnmuteTest.LossDuringAMuteDoesNotLimitTheAudioThatFollows` fails without the fix. The original case has every flow at
100%.

## Cost

A real fall of capacity during a mute is found only after it.

## What failed

Nothing.

## Test of the fix

A model-run test found that speech whose encoder had lowered its rate to under a quarter counted as muted for good, and
had 67% of its audio on a narrowed link. A mute now has at most 16 kbit/s with headers. That case has 97.3%, as its
control does, and `AudioRateChangeTest` fails without the change.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- After 25 s of loss during a mute or comfort noise, audio was at least 99.6%. The fix took speech at a lowered rate for
  a mute, and left it 67% of its audio on a thin lossy link; that was then fixed and retested.
- Speech lowered from 128 to 16 kbit/s has a mean of 96% on a thin, lossy link, against the 67% reported before the
  repair. Lower rates showed no clear difference from ec7ab6e.
