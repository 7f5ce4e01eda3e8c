# K122: the on-time metrics omit outages that end in a new session

## How it showed

A model-run design review: callers got 71 to 72% of their audio, and the metrics said 97.3 to 99.0%
(`review/metrics_omit_outages.py`).

## Cause

A primary took the first heartbeat of a session as its baseline, and that heartbeat already held the outage.

## Fix

The baseline is part of the participant's state. That alone would miss an outage that ends at another relay, so a caller
also tells each new primary the counts of the last heartbeat that a primary answered. The relay counts from the larger
of the two.

## Test

`ParticipantTest.MetricsCountAnOutageThatEndsAtTheSamePrimary` and `MetricsCountAnOutageThatEndsAtAnotherPrimary` fail
without the fix.

## Cost

Heartbeats that an old primary received, but whose answers were lost, are counted again by a different new primary. That
is up to about 2 s of packets per failover.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Under repeated outages the relays' metrics gave 81.7 to 82.4% on time, and the callers 83.2 to 83.5%, sampled while
  outages were still under way.
