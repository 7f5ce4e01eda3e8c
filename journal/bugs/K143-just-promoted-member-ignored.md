# K143: a restart ignored a member that was just promoted

Found by a model's reading of the storage code. It showed in the restart plan only; the window of a few milliseconds was
not hit on real processes.

## Cause

A member can acknowledge an entry as a voter before its disk records the commit of its promotion. The plan took that
disk for a learner's, so one more lost disk lost the entry.

## Fix

A disk also reports the voters as of its last entry. If it is one of those and has the newest log, it starts alone. Half
of both sets of voters must have their data.

## Test

`RestartPlanTest.NewestLogCountsIfItHoldsItsMembersPromotionWithoutTheCommit`.

## Cost

None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the plan, and killed all nodes at random times during joins; nothing was lost, but the short window may not have
  been hit.
