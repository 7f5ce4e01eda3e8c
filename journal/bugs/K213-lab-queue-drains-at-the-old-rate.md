# K213: the lab drained a queue at the old rate after its cap had risen

Found by a model-run test of the lab. After an event with 1 Mbit/s and a queue of 2 s had ended on a link of 100 Mbit/s, every datagram was dropped for 2 s.
Reports blamed the mesh for that gap. 0.2.0 has it too.

## Cause

A datagram's departure is computed when it arrives, from the cap of that moment, and the backlog is stored as a time.

## Fix

The model looks ahead in the scenario's timeline. What a queue still holds at the first rise of its cap leaves at the new rate.

## Test

`NetworkModel.BacklogLeavesAtTheNewRateAfterItsCapRises` fails without the fix.

## Cost

Scenarios in which a cap with a queue ends are milder for that moment, so their figures cannot be compared with those of the earlier model.
Comparisons with ec7ab6e from here on have this change on both sides.

## Limits

A datagram that is already scheduled does not see an injected event, a second change, or a fall.

## Rejected

Rescaling the backlog at the change would only turn the drops into delay, because later datagrams do not pass those that are scheduled.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- For one rise, the model matches tbf in drops and within about 10 ms. After a rise of only 50 ms it keeps the high
  rate. 22 scenarios and 90 scorecard cases keep their verdicts.
