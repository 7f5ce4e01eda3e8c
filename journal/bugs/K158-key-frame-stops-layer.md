# K158: A key frame stopped its layer

## Found by

A model-run test of the clients and connectors.

## How it showed

A key frame of 290 to 320 ms of the link stopped its layer, and the key frame of the resumption stopped it again, up to
33 times in 35 s (`sdk/key_frame_stops_layer.py`).

## Cause

The SDK accepts a frame of 400 ms of the whole link, but `LayerShedder` shed at 400 ms of the rate that is left for
video.

## Fix

A backlog above 400 ms sheds only if it keeps growing after the 150 ms in which one frame arrives, or reaches 1 s.

## Tests

`KeyFrameTest.BacklogThatDrainsShedsNoLayer` fails without the fix. The original case has no stop in 8 of 8 calls. At
1,400 kbit/s, 35 of 36 key frames are complete. At 600 kbit/s only 9 of 36 are: 22 KB with headers take about 406 ms of
the 468 kbit/s that audio leaves of the pacing rate.

## Cost

An encoder that ignores its target is stopped later: by about 0.2 s at three times the rate, and 0.5 s at 1.2 times.
K157 has the scorecard of both fixes.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Simulated only: with large key frames on links of 300 to 1,200 kbit/s audio stayed whole, and at 600 kbit/s complete
  frames rose from 37 to 93%.
