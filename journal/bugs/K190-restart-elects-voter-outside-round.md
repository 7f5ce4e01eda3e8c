# K190: `recover` lost calls that were on the disk it restarted from

Found by a model-run test of the storage and the operator's tools. One node was cut off and replaced in `[[nodes]]`, another
lost its disk, and the cut healed. `recover` reported success, and 50 of 100 acknowledged calls were gone in 5 of 7 runs.

## Cause

A round starts exactly a quorum, so that an election needs the newest disk's vote. That holds only if no other voter runs. The
replaced node still did, and the empty member voted for it. The earlier guard covered only empty members, and only listed nodes
that `recover` left out. By reading, an old disk could cast the same vote, also in an automatic round.

## Fix

If any starter records a voter at an address that the round has not stopped, the newest disk starts alone, which removes all other members.

## Test

`RestartPlanTest.NewestDiskStartsAloneIfAVoterIsOutsideTheRound` fails without the fix. The original script loses no call.

## Cost

After a `recover` without some node, the other nodes now always copy the ledger, which takes about 8 s and disk space for two copies.

## Test of the fix

A model-run test found two regressions, both while a replaced node still had its vote.

- A damaged ledger on the selected disk blocked the restart until `recover`, because a sole member leads and no other round ran. The
  coordinator now runs one, and does not count what the start alone committed.
  `DamagedDiskTest.SoleStartOfADamagedLedgerIsFollowedByThatOfAnIntactOne` times out without that.
- In mid-upgrade, the round refused to start a newest disk of 0.2.0 alone, and all members stayed stopped. Such a disk now starts in a
  quorum, with the risk that it has in that release.

Still open: if the coordinator crashes during such a failed start alone, the nodes wait for `recover`, which loses nothing. Ignoring a sole
member's commits without that memory could lose an entry that only it has. `RestartPlanTest.IntactDisksRestartIfTheCoordinatorCrashed*` is expected to fail.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- Both original scripts passed 9 of 9 runs. 57 restarts with damaged files and 36 second crashes lost nothing.
