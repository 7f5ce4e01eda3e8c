# K62: a data volume that was mounted late was not noticed

Found by a model-run test of faults that users of similar systems reported. The nodes kept asking for `bootstrap`
(`field/data_volume_mounted_late.py`).

## Cause

A node looked for data only at its start and after stopping etcd.

## Fix

It looks whenever etcd is stopped. A member whose directory is removed or mounted over is stopped, and joins again.

## Test

`RestoreTest.DataThatAppearsAfterTheStartIsUsed`.

## Cost

None.

## Test of the fix

A model-run test found that a volume with the socket file of a killed etcd left the node without access to its member
(`storage_fixes/late_volume_with_stale_socket_hangs_node.py`). The node now compares the directory's device and inode,
not the socket's existence. The test is `RestoreTest.MemberJoinsAgainIfItsEarlierDirectoryReplacesTheRunningOne`.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Mounted a volume after its node had joined. That works after SIGTERM, but after SIGKILL the stale socket hides the
  mount and the node stays unready; the release keeps serving.
- A volume that is mounted late after a crash is now noticed, and the node becomes ready.
