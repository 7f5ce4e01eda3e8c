# K173: Links just below the audio rate deliver no audio (open)

## Found by

A model-run simulation for K161.

## How it showed

When both callers' links fall to 80 kbit/s behind 250 ms of queue, audio is late for as long as that lasts.

## Cause

By reading: a link that carries only audio, and has shown a higher capacity, takes a queue of up to 250 ms for that of
other traffic. Two such queues exceed the deadline.

## Fix

None was tried.

## Tests

`access_just_below_the_audio_rate` is the expected failure.
