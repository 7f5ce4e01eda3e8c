# K230: A hung record disk blocked the start of a control node

Found by reading, during the fix of K211. While reads of `call_record_directory` hung, a node opened no port and did not rejoin.
A full restart needs every node, so one such disk stopped all admission.

## Cause

The node loaded the file `live-sessions` on its main thread.

## Fix

Another thread loads it, and the node starts after at most 3 s. No record is written until the load ends, so none lacks those sessions.

## Test

`CallRecordTest.NodeStartsWhileItsRecordFilesHangAndLoadsTheSessionsLater` times out without the fix. A FIFO stands for the disk.

## Cost

After a late load, a caller's record without an instance ID can be merged into an earlier instance's counts.

## Report of its tester

- With the file blocked on every node, a full restart took 5.7 s.
