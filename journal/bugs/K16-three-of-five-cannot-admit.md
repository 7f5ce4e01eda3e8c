# K16: three of five nodes admitted nothing after `recover`

Found by a model-run test of the storage. 194 of 194 requests got `no_majority`
(`storage/recover_three_of_five_cannot_admit.py`).

## Cause

Three voters have a quorum of two, which is a minority of five nodes. The same held when two nodes joined a sole
survivor.

## Fix

If the voters all run and are a majority, but their quorum is not, the leader adds a voter at an absent node's address.
That member never runs: its node's join removes it like any old member. `recover` waits for this, and says so if too few
nodes run for changes.

## Test

`RestoreTest.ThreeOfFiveNodesAdmitAfterRecover`.

## Cost

A restart of one of the three then loses the quorum, as it does with five voters of which two are down.

## Rejected

Keeping an absent member in `recover` would not cover a start alone.

## Test of the fix

A model-run test found that the learner of a node that had crashed while joining kept the leader from adding the voter
(`storage_fixes/abandoned_learner_blocks_changes.py`). Learners no longer count. The test is
`RestoreTest.ThreeOfFiveNodesAdmitAfterTheOthersCrashedWhileJoining`.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The original case passes. If two of five nodes crash while they join, the abandoned learner prevents the placeholder,
  and admissions and deletions stay refused.
- Crashed two of five nodes during their joins twelve times; admission resumed within 4 s each time, and nothing was
  lost.
