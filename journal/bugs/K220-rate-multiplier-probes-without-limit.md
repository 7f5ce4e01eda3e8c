# K220: `rate_multiplier` made callers probe without a limit

Found by a model-run test of the lab. With a multiplier of 1.1 and 5% access loss, `run` sent over 100 bytes per payload byte, and `simulate` ended with a broken invariant. 0.2.0 has it too.

## Cause

To leave the policing to the relays, such a caller set its ticket's video rates to the largest number. The SDK probed for that demand, up to 1 Gbit/s.

## Fix

It multiplies the rates by `rate_multiplier`.

## Test

`AccessLinkTest.CallersAboveTheirRateProbeOnlyForWhatTheySend` fails without the fix.

## Cost

The greedy callers of `mobile_access` now ask for five times their rate, which is what they send.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- In simulated mobile_access, relays police the same number of packets within 0.5%.
