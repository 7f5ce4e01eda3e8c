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
