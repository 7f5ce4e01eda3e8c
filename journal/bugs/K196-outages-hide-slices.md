# K196: Repeated short outages hid the same calls from the leader

A lead from a model-run test that recorded clients: two PATCHes had not arrived after 15 s, each across two control
outages about 8 s apart. A unit test showed the cause; the original run was random, and was not repeated.

## Cause

A lost update is repeated when the relay next lists the call. After failures, a relay sends fewer slices per report. It
sent the newest and dropped the rest, so outages 8 s apart hid the same slices each time: 5 of 16 in the test.

## Fix

It sends the oldest first, and the rest in the reports that follow at once.

## Test

`ReportLogTest.OutagesThatRepeatWithEachCycleHideNoSlice`.

## Cost

After an outage of 8 s or more, a node gets each relay's whole list of calls within five reports, as it would otherwise
over 8 s.
