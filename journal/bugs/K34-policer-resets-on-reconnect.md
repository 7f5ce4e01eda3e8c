# K34: reopening a call resets its policer

## How it showed

A model-run test of input limits reopened a call every 100 ms, and sent 10.8 times the limit through one relay
(`input/policer_resets_on_reconnect.py`).

## Cause

The token buckets belonged to the session, and start full.

## Fix

`ParticipantState` holds the buckets of media, reports, control messages and echo probes. All sessions of a participant
share it, also two at a time, and the worker keeps it for 10 s after each, in a table of 32,768 entries. Every bucket
refills in less than that time.

## Test

`ParticipantTest.ReopeningTheCallDoesNotRefillThePolicer` fails without the fix.

## Cost

One allocation per participant and one more indirection per packet, which was not measured. A caller that restarts just
after a large key frame has only the rest of its burst.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only.
