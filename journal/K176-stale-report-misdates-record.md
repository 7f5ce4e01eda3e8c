# K176: A stale load report dates a record's start late

## Found by

A model-run test of the last fixes.

## How it showed

A load report timed out, and TCP delivered it later. The call's record then started 13 to 26 s late, after its end.
ec7ab6e has it too.

## Cause

By reading: a report's ages are applied to the time of its arrival.

## State

Open; no fix was tried, and it has no test yet.
