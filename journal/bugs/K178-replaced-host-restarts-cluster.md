# K178: a replaced host restarted the cluster without the newest disk

Found by a model-run test of the storage and the operator's tools. `control-0` was replaced as documented, but kept running. In a
later full restart with one old and one lagging disk, it started those two before the replacement had booted, and 50 of 100
acknowledged calls were lost.

## Cause

A round is safe only if it reads every node's disk. Its coordinator waited for the nodes of its own, former `[[nodes]]`, and
the others obeyed any sender. `recover` with such a configuration left the replacement out too, without naming it.

## Fix

The command that stops a member carries the sender's list, and a node refuses it if that lacks one of its own nodes or has
another address for it. `recover` compares the lists first, and exits with status 2. Release 0.2.0 sends no list, and is
obeyed only while the first node of the receiver's list runs that release, so a full restart in mid-upgrade still works.

## Test

`RestoreTest.ReplacedHostDoesNotRestartTheClusterWithoutItsReplacement` fails without the fix.

## Cost

After a loss of the quorum, nodes whose lists differ can wait until the operator has made them equal. The coordinator's
`problem` names the missing node.

## Rejected

A check in the coordinator alone would not do, because a replaced host is never upgraded.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The original script passes, and full restarts worked in all 8 mixes with 0.2.0.
- K115's original case showed a regression: a node that restarted with a replacement in its list was refused by one that still had the former
  list, until that one restarted too. A node whose member still runs now obeys a list whose further nodes are all empty
  (`RestoreTest.FirstNodeThatRestartsWithAReplacementInItsListRestartsTheCluster`). It cannot tell a replaced host whose disk was erased from a
  replacement, so such a host must stay stopped. By reading, it loses nothing once the lists are equal: only members that still run obey it, and their disks are not old.
