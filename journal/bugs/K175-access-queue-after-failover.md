# K175: After a failover, an access queue grew for seconds

## Found by

A model-run comparison of the scorecard, in `mobile_failover` seed 515004.

## How it showed

After one clean failover on a link of 1.24 Mbit/s with a 251 ms queue and 3% loss, the round trip crept up and audio was
late for 3.6 s. That scenario had a gap over 1 s on 8 of 20 seeds, and on 7 with ec7ab6e (simulated).

## Cause

Traced. The new primary's first sample met 180 ms of queue from the failover. It had not sent that, so it concluded that
other traffic shares the link. Its pulses then allowed for that traffic and raised the capacity to 1.41 Mbit/s. The
link's own queue grew, the false capacity could not explain it, and that renewed the verdict.

## Fix

A queue in the 800 ms after a link adopts a capacity counts as its own. And the detector of K173 withdraws a verdict on
other traffic, whatever led to it.

The same false verdict arose in the moment before a fall of the capacity is measured (`access_fall` seed 880040, with a
gap of 2.2 s). With 16 ms of jitter at 1.5 Mbit/s, that detector sees nothing. So a fall that explains the queue now
withdraws a verdict of the last 2 s. `CrossTrafficDetectorTest` covers that.

## Tests

`OwnAccessQueueTest.QueueDoesNotGrowAfterAFailover`. On 12 seeds, gaps over 1 s fell from 6 to none, and the mean of the
worst flows rose from 87.7 to 99.3%. Either part alone gives that result.

## Cost

None measured.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The first version kept audio limited for 7 to 25 s after a short fall, which is repaired. After a fall of 6 s, the
  first second still has 86%, against 100% before.
