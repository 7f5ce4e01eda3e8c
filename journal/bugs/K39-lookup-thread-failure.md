# K39: A gateway at its thread limit exited when its interface went down

## Found by

A model-run test of the clients.

## How it showed

4 of 4 gateways exited with status 1 (`clients/gateway_exits_without_threads.py`).

## Cause

Starting the thread for the NAT64 prefix threw through the send path.

## Fix

A failure to get a thread or a descriptor leaves the destination as it is until the next route check.

## Tests

`Nat64.FailureToStartAThreadOnlyDelaysTheLookup` fails without the fix. The original case passes.

## Cost

None.

## What failed

See K29.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix and repeated the original case, which passes.
