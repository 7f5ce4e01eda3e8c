# K836: a drain moved callers to a long lossy link while a near relay was being dialled

Found by the search over operations.

## How it showed

In a scale-in from ten relays to one, with 130 ms and 10% of loss to the other region, one flow had 97.2% of its audio (simulated).

## Cause

The only valid standby was in the other region, and a drain took the first valid pair. That link had no time for a retransmission.

## Fix

While a relay of its own region is being dialled, a draining caller waits up to 5 s before it takes a remote link with a delay above 280 ms.

## Test

`OperationSearch` with `scale_in`, on its first seed.

## Cost

With a `drain_timeout_ms` under 5 s and only dead relays in its region, such a caller fails over at the exit and not before.

## Independent test

No tester has tried this fix.
