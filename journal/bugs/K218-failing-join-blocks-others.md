# K218: A join that kept timing out blocked other joins

Found by a model-run test of the control nodes (`operator3/failing_join_blocks_other_rejoin.py`). With one of five nodes
behind a firewall that drops its peer port, another's restart took from 34 s to over 180 s.

## Cause

One node joins at a time. The backoff counted from the start of a join and was shorter than its timeout, so the failing node
asked again at once.

## Fix

After a join times out, the node stops its member, says so, and waits for 1.5 s plus the backoff.

## Test

`NodeFaultTest.NodeWhoseJoinTimedOutLetsAnotherJoinFirst`, which fails without the fix. The original case passed 3 of 3
runs, and 2 of 2 with `--move`.

## Cost and limits

A repeated join starts 2 to 12 s later. A healthy node still waits for one failing join, about 15 s.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The original script passes.
