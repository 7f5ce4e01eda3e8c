# K157: A large key frame made audio late

## Found by

A model-run test of the clients and connectors.

## How it showed

On a constant 3 Mbit/s with a queue of 600 ms, each frame of 200 KB interrupted audio for 580 ms
(`sdk/key_frame_makes_audio_late.py`).

## Cause

A link without a known limit sent a whole frame at once, before any acknowledgement could be late. It forgot the
capacity that the frame revealed after 8 s.

## Fix

A token bucket lets 250 ms of the admitted rates leave at once, and the rest at six times those rates, or twice the
highest recent throughput. The existing wait for late acknowledgements then stops the frame. A layer that is admitted
far above the capacity gains little.

## Tests

`KeyFrameTest.FrameBeyondTheCapacityLeavesAudioOnTime` fails without the fix. The original case has 100% of audio after
12 of 12 frames, with gaps of at most 132 ms.

## Cost

The largest frame takes up to 250 ms on a link that has not shown its speed. With K158, on 30 seeds of each of the six
families with access links, bad windows were 0.46% against 0.40%, and fitting video of `cellular` 94.7 against 95.1%. On
100 more of `access_fall` and `packet_queue` they were 2.15 against 2.12%, with one breach against none. In that seed,
`access_fall` 772035, copies of audio filled a queue that the link took for cross traffic, long after its video had
stopped.

## Test of the fix

A model-run test found that the pacing cut off a 100 KB frame on two uncapped links of 70 ms. The rate now rises so that
a frame takes at most two thirds of the time that its path leaves. On a long and narrow path, that protects audio less.
`KeyFrameTest.PacingFitsTheTimeThatALongPathLeaves` fails without the change.

The bug remains with access links of 70 and 60 ms, where the original case has 90% of its audio, against 89% before.

## Second fix

On a long path, the link measured its capacity from the first large frame, forgot it after 8 s because it held the mean
rate 2.5 times, and sent the next frame unpaced again. A limit now stays until the capacity would transmit the largest
frame of about the last minute in 150 ms. `AccessLinkTest.LinkKeepsTheCapacityThatItsKeyFramesExceed` fails without
that. On 8 simulated seeds, audio after the first frame rose from 95.3 to 100%, and complete frames from 90 to 99%.

The first such frame remains, as `large_key_frame_on_a_long_narrow_path`. Its 200 KB have about 100 ms to leave, and the
first acknowledgement takes 130 ms. A sender must either truncate it on every fast link or overfill every slow one,
unless each call first probes for 16 Mbit/s.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Audio stays whole on short paths. The fix truncated large key frames on long clean paths, which was then fixed. With
  access links of 70 and 60 ms, a key frame still leaves only 91% of audio in the next 5 s, against 89% in the release.
- Key frames of 100 KB arrive whole on two uncapped UDP links of 70 ms. With a cap of 2 Mbit/s there, they still
  interrupt audio for 340 ms. Over TLS on that path they are still truncated, though less than on ec7ab6e.
- Simulated 100 links beside TCP and four shared links. Beside downloads, it showed K207.
