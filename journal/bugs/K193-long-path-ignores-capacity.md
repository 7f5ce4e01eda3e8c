# K193: A path of 300 ms or more ignored configured capacity

A lead from a model-run test that recorded clients. For one long link it was fixed already. A unit test showed it for
two links of 155 ms, where the limit of 24 calls did not apply.

## Cause

Without a path under 300 ms, `LinkBudget` took the regions for unconnected and charged no link.

## Fix

Such regions are charged to their paths under 600 ms. Nothing arrives in time on a longer one.

## Test

`CapacityUnderFaultsTest.ConfiguredCapacityAppliesToAVeryLongChainOfLinks`.

## Cost

Regions without any path cost ten path searches per demand instead of five.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The latest change was read only; nothing was found.
- Two real links of 160 ms admitted exactly the 24 calls that fit.
