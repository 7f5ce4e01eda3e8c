# K179: one crash while three nodes grew to five ended the quorum

Found by a model-run test of the storage and the operator's tools. With four of five nodes running, no call was admitted until
the crashed one returned. It was a regression of K16's fix.

## Cause

A join from a snapshot takes 8 s, but the leader added its placeholder voter after 3 s. The quorum then needed all three
earlier nodes.

## Fix

While a node reports that it joins, the placeholder waits for up to 20 s. The benchmark's slowest join, with 1.5 million calls, took 12.8 s.

## Test

`RestoreTest.ThreeVotersOfFiveNodesSurviveACrashDuringASlowJoin` times out without the fix.

## Cost

Changes get `no_majority` during that join, as on 0.2.0. A crash during a join that takes over 20 s still ends the quorum.

## Rejected

Without the limit, one node whose joins hang would stop admission for good.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The original script and K16's case pass.
