# K125: an outage at a call's start is mostly uncounted

## How it showed

A model-run test of the receiver: 494 of 1,102 packets arrived, and the statistics expected 599, with a longest gap of
24 ms (`clocks/outage_before_first_contact.py`).

## Cause

The uptime in a report saturates at 2.55 s, and its sequence numbers start at random.

## Fix

A report can request `SendTotals`: the peer's uptime and how many packets it has offered. The packets before the first
contact count for the part of that time in which both callers were past their first second. A message on request leaves
the reports, four a second, at their size, and an SDK of ec7ab6e ignores it.

## Test

`CallStatisticsTest.OutageAtTheStartOfThePeerIsCounted` fails without the fix.

## Cost

One more packet per direction at a call's start, and after an outage of over 2 s.

## Test of the fix

A model-run test on real processes found the same mistake when a peer closes and rejoins during a cut: 99.4% in place of
44% (`call_fixes/outage_after_rejoin_is_not_counted.py`). The first totals after a rejoin now count that loss too; see
`CallStatisticsTest.OutageAtTheStartOfARejoinIsCounted`.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- An outage of 8 s at the start of a rejoin was not counted, as in the release. It was then fixed, and passes.
