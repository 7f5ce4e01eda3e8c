# K123: a ringing call counts as degraded

## How it showed

A model-run test of the operator's tools: three ringing calls made `status` fail and the alert's expression hold
(`operator/ringing_caller_counts_as_degraded.py`).

## Cause

A relay counted every reason but `call_ended`, and a caller that waits for its peer has `peer_silent`.

## Fix

A flag in the heartbeat says that nothing has arrived from the peer yet. `peer_silent` with that flag is no degradation,
in metrics or call records. Other reasons still are.

## Test

`CallStatisticsTest.CallerIsDegradedAtItsRelayOnlyOnceThePeerHasJoined` fails without the fix.

## Cost

A call that never connects, without any fault that its relays know of, looks like one that rings.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- A ringing call counted as degraded once the callee's first relay was drained, through the fix of K119. Its reason is
  right since that was corrected.
