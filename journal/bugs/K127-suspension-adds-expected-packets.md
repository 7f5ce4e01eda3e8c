# K127: a suspension adds 65,536 expected packets

## How it showed

A model-run test of the receiver: 5,454 packets were sent, and 70,971 expected
(`clocks/expected_count_after_suspension.py`).

## Cause

Wraps of the 16-bit sequence number were inferred from the peer's earlier rate, although it had sent nothing.

## Fix

After an outage the receiver requests the peer's 32-bit counts; see [K125](K125-outage-before-first-contact.md). It
infers wraps only for an epoch without any.

## Test

`CallStatisticsTest.SuspensionOfThePeerIsNotTakenForAWrapOfItsSequenceNumbers` fails without the fix, and also checks a
real wrap.

## Cost

That of K125.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Expected counts stayed within 2 packets of those offered across many outages and node faults. Long suspensions and
  sequence wraps were read only.
