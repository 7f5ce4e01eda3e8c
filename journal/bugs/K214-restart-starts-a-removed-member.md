# K214: restart rounds kept starting a member whose removal was in the log

Found by a model-run test of the storage and the operator's tools. A follower restarted, and within a round trip of its old member's removal another node lost its disk.
Six of 11 runs then admitted nothing for over 120 s, and `recover` timed out. 0.2.0 has it too.

## Cause

A round chose its quorum from the committed voters. The first leader committed the removal, the removed starter exited, and the next round made the same plan.
By reading, an uncommitted fourth voter had the same effect.

## Fix

If the newest log has an uncommitted change of the voters, the starters must be a quorum both before and after it. Otherwise the newest disk starts alone.

## Test

`RestartPlanTest.StartersAreAlsoAQuorumAfterAnUncommittedChangeOfTheVoters` fails without the fix. All nine runs of the original script admitted again, after about 18 s.

## Cost

Such a restart copies the ledger to the other nodes, which takes about 8 s longer than a start in a quorum.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- 61 crashes of a majority at membership changes, and six minutes of power cuts, lost no call. All but one, on
  overloaded cores, recovered within 17 s.
