# K155: audio within both limits is policed if its sizes vary

## How it showed

A model-run test of the SDK sent 124.8 kbit/s in 89 packets a second on a layer of 128 kbit/s, in sizes of 60 and 1,200
bytes. Under 97% were delivered (`sdk/mixed_audio_sizes_are_policed.py`).

## Cause

One bucket enforced both limits, by charging each packet at least a hundredth of the rate. Traffic within both could be
charged twice the rate.

## Fix

Audio has one bucket for bytes and one for packets. A refused packet is charged to neither.

## Test

`PolicerTest.AdmitsAudioOfMixedSizesWithinTheRateAndThePacketRate` fails without the fix.

## Cost

None: the most bytes and packets that a caller can send are unchanged.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only.
