# K216: after a partition, audio stopped again while the callers moved

**Found by** a model-run comparison of seeds: `ended_trunk_queue_does_not_delay_the_recovery_from_a_cut.toml` passed on its own seed, and failed on 83 of 96.
Audio resumed after 0.55 s, and then stopped for up to 0.6 s more. Without the earlier queue, 11 of 48 seeds failed. All figures are simulated.

## Cause

Each caller's targets and copies were traced.

- The peer confirms only the ingress of a path. During a search, packets try several egresses, so a relay was confirmed although the audio went from it to an unreachable one.
  The primary was confirmed in the same way, which ended the copies.
- The hold of the earlier shedding returned 1 s after the silence, and ended the recovery before the callers had moved.
- A route that stops answering keeps its last limit. If that shed audio, its caller recovered nothing for 1.3 s (3 of 96 seeds).

## Fix

During a search, a caller checks whether the peer's primary delivers through its own. Until then, it copies audio to a relay through which the peer sends, and which so needs no route.
The holds then stay lifted for 2 s. The limit of a silent route is ignored while only other relays of the peer deliver on time.

The scenario now fails on 1 of 150 seeds (107).

## Test

`PartitionRecovery.AudioContinuesWhileTheCallersMoveToACommonRelay` plays 12 seeds, of which at least 8 failed before.

## Cost

Audio is copied for about a second longer after a partition. Falls behind deep queues have the same results as before.

## What failed

| Attempt | Result |
|---|---|
| A primary through which the peer sends delivers the audio itself | All 72 seeds failed: it never reports the missing route, so nobody moves before the search ends. |
| Any common relay, without a preference for the peer's primary | 4 of 48 seeds, and 36 moves in place of 22 |
| Ignoring the limit of every silent route | 0 of 150 seeds, but gaps behind a deep queue rose from 1.4 to 4.1 s. |

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- 81 simulated cases and three real ones showed no regression. One-way partitions with 200 kbit/s of access still give
  gaps of about 1.2 s.
