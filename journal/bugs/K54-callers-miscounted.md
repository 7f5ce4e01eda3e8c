# K54: Ringing calls hid callers that moved in, and a restart counted callers twice

Found by a model-run test of admission. After a drain, admission took the sibling to 42 callers with a limit of 30.
After a full restart, calls got 429 with the relays 55% full.

## Cause

Moved callers were estimated as the primary callers less the reservations. Ringing calls lower that figure, and an empty
ledger raises it.

## Fix

A caller's heartbeat says whether its ticket assigns it to another relay, and load reports count those callers. The old
estimate remains as a lower bound. A new leader recomputes it from its complete ledger.

## Test

`CapacityUnderFaultsTest.RingingCallsDoNotHideCallersThatMovedIn` in tests/control and
`RestartedLeaderCountsAttachedCallersOnce`; `LoadReportTest` in tests/mesh. The original cases are
`admission/ringing_calls_hide_moved_callers.py` and `admission/false_refusal_after_control_restart.py`.

## Cost and limits

One spare bit of the heartbeat, which older SDKs do not set.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Restarted the control nodes at a link's limit and saw no wrong decision. The original case with ringing calls passes.
