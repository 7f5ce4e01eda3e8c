# K17: A leader with a slow clock issued expired tickets

Found by a model-run test of admission. With the leader's wall clock 360 s behind and a lifetime of 300 s, 10 of 10
calls got 201 and no audio.

## Cause

The leader dated tickets by its own clock, and relays check them by theirs.

## Fix

Load reports carry the relay's ticket time. The leader uses the later of its own clock and the median of the running
relays, so neither a slow leader nor one wrong relay decides.

## Test

`TicketExpiryTest.SlowLeaderFollowsTheRelaysButNotOneWrongRelay` in tests/control. The original case is
`admission/slow_leader_clock_issues_expired_tickets.py`.

## Cost and limits

Nine bytes in each report. A fast leader still gives tickets that last longer.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix and ran the original case, which passes.
