# K195: Alerts on flapping gauges never fired

A lead from a model-run test of the operator's tools, reproduced with `promtool`. A worker that was overloaded in seven
samples of eight fired no alert.

## Cause

One sample below the threshold restarts an alert's `for`.

## Fix

The rules for load, degraded callers, shedding, full storage and slow disks use the mean of 2 minutes.

## Test

tests/deployment/alerts_test.yml, for load and storage.

## Cost

These alerts fire and resolve up to 2 minutes later.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The latest change was read only; nothing was found.
