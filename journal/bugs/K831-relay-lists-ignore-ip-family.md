# K831: relay lists ignored the caller's IP family

Found by a model-run test of the core under faults.

## How it showed

In a fleet with few dual-stack relays, 6 of 16 IPv6-only calls knew no second relay, and were silent after a crash.

## Cause

The list chose its 8 relays by region and hash alone, and dials of IPv4 relays held the positions of the standbys.

## Fix

A list has at least 3 relays with the family of the caller's link, and the SDK dials those first.

## Test

`RelayFamilyTest.RelayListNamesStandbysOfTheCallersFamily`.

## Cost

None where all relays have the same families.

## Independent test

No tester has tried this fix.
