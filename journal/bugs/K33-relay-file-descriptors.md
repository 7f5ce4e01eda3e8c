# K33: Idle connections exhausted a relay's file descriptors

## Found by

A model-run test of bad input and limits; the three streams per caller by an earlier model-run review.

## How it showed

With a limit of 4,096 open files, 4,200 idle connections kept new TLS callers out and `/healthz` silent
(`input/idle_connections_exhaust_relay_files.py`). Separately, 1,366 callers with three streams each reached the limit
of 4,096 streams.

## Cause

The limit on streams ignored `RLIMIT_NOFILE`, `EMFILE` evicted nothing, and every stream counted toward the limit.

## Fix

Streams take at most three quarters of the descriptors, and a failed `accept` evicts an unauthenticated stream. The
limit of 4,096 counts only main streams and handshakes.

## Tests

`ResourceLimitTest.idle_connections_leave_a_relay_free_file_descriptors` fails without the fix.
`TlsTransportTest.FurtherStreamsDoNotCountTowardTheLimitOnCallers` covers the new limit. The original case gives 100%
and 200.

## Cost

A relay can hold 12,288 streams in place of 4,096, with their memory.

## What failed

Nothing.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- With 4,200 idle connections to the media port at a limit of 1,024 files, or to the admin port at 4,096, new TLS calls
  had all their audio and the health check answered.
