# K231: `replace-member` failed if the replacement kept the name

Found by a model-run test of the operator's tools. After the documented steps, the command exited with 1 and "node is running".

## Cause

Such a replacement removes the former member when it joins. The guard against removing a running node then refused the command.

## Fix

If the named node runs, every node answers and no voter is left over, the command says that it removed nothing, and waits until all serve.

## Test

`RestoreTest.ReplaceMemberAcceptsARunningReplacementWithTheSameName` fails without the fix.

## Cost

Naming a running node of a healthy cluster by mistake looks the same, and now exits with 0. It changes nothing.

## Report of its tester

- Four replacements with the same name passed. Naming a running node while another is down is still refused.
