# K142: a minority acknowledged changes

Found by a model's reading of the storage code. A sole survivor of three nodes acknowledged `DELETE`, `PATCH` and a
repeated `PUT`.

## Cause

`no_majority` applied only to new calls, and only when a request was decided.

## Fix

It applies to every request but `GET`. The leader checks the voters again after each append, and stores a batch before
it confirms anything with a regained majority.

## Test

`RestoreTest.MinorityAcknowledgesNoChange`.

## Cost

Calls cannot be deleted while too few nodes have joined.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- A sole survivor refused a new and a repeated PUT, PATCH and DELETE, and answered GET.
