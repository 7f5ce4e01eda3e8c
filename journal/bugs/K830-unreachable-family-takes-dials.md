# K830: relays of an IP family that the caller lacked took all its dials

Found by a model-run test of the core under faults.

## How it showed

An IPv4 caller beside IPv6-only home relays had no standby, and was silent until its crashed relay returned.

## Cause

Such a relay took a dial token at every maintenance, and got neither a path nor a backoff.

## Fix

It is skipped before the token is taken.

## Test

`RelayFamilyTest.RelaysOfAFamilyThatTheNetworkLacksTakeNoDials`.

## Cost

None.

## Independent test

No tester has tried this fix.
