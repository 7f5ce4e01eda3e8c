# K169: A run passed although a node had crashed

## Found by

A model-run test of the operator's tools.

## How it showed

`run` exited with 0 after a relay had died of SIGSEGV. An interrupted run left the previous `report.json`, with `passed:
true`.

## Cause

An unexpected exit only added a note, and the reports were replaced only at the end.

## Fix

`nodes.crashed` counts such exits, and any fails the run. A run deletes earlier reports first.

## Tests

`RunVerdictTest.crash_of_a_node_fails_the_run_and_no_earlier_report_remains_meanwhile` fails without the fix.

## Cost

None.

## What failed

Nothing.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- A killed relay or control node failed the run with status 1.
