# K234: a brief `connected` between `unreachable` and `degraded`

A lead of a model-run test, then reproduced on real processes. After a one-way outage of 0.65 to 0.75 s, the sender was `connected` for 40 to 80 ms.

## Cause

A sender concludes `unreachable` from its peer's reports after about 700 ms of silence. The peer judges the missing audio only after 850 ms, and reports good reception if audio resumes before that.

## Fix

A connected call that becomes `unreachable` does not return to `connected` within 300 ms. `degraded`, and a rejoin after `call_ended`, are not delayed.

## Test

`CallStatisticsTest.CallIsNotConnectedBetweenAnOutageAndItsDegradation` fails without the fix.

## Cost

If such an outage loses no audio, as between muted callers, `unreachable` lasts up to 300 ms longer.

## Report of its tester

- Four outages had no brief `connected`, but neither did they on the build before the fix.
