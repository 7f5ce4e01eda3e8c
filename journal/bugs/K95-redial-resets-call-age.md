# K95: a redial makes the oldest call the newest

## How it showed

A model-run design review: while a trunk shed audio, old calls fell from 100% to 0% after an outage of 0.55 to 0.75 s
(`review/redial_resets_call_age.py`).

## Cause

`FlowRank` began with the session, and a shed flow never gains rank.

## Fix

The rank is part of the participant's state; see [K34](K34-policer-resets-on-reconnect.md).

## Test

`CallAgeTest.OldCallKeepsItsAudioAfterARedialWhileNewerCallsAreShed` fails without the fix.

## Cost

None beyond that of K34.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Ran the original case with the released SDK and new relays. The old calls kept all their audio.
