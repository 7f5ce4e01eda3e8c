# K115: `status` showed no problem while redundancy was gone

Found by a model-run test of the operator's tools. The runbook then allowed a restart that stopped admission. The cases
are `operator/status_hides_*.py` and `operator/status_ignores_added_control_nodes.py`.

## Cause

- `/readyz` and the node's `problem` had separate conditions, and neither asked whether the leader's API was reachable.
- Nothing compared the number of voters with the number of nodes.
- `status` replaced the cluster's list of nodes with that of `operator.toml`.

## Fix

One function decides whether a node can serve. `/readyz`, `problem` and the new `wovenline_control_has_problem` all use
it, and the dashboard and `status` list `problem`. Surplus voters are a problem. `WovenlineControlRedundancyLost` fires
for both. `status` adds the nodes that only the cluster lists. It also reports ready relays that no usable trunks
connect, which K87 had left unreported.

## Test

`HealthReportTest` and `alerts_test.yml`.

## Cost

A follower that cannot reach the leader's API for 3 s is not ready. `/v1/mesh` has the new fields `url` and
`component_id`.

## Test of the fix

A model-run test found no problem listed while the two followers were cut from each other
(`control_fixes/status_hides_cut_between_followers.py`). Nodes now exchange the peers that they reach, and a node that
lacks one of those reports it (`HealthReportTest.CutBetweenFollowersIsReported`). Each node also requests `/version` from the others' `etcd_peer_url` once a
second, and reports a serving peer after three failures (`CutOfOnlyEtcdsPeerPortBetweenFollowersIsReported`).

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The four original cases pass. Status missed a cut between the two followers, after which the leader's restart stopped
  admission; it now reports that cut.
- Read the fix and reran the cut between followers, which is now reported. Status had no false problem after each step
  of a rolling restart of the control nodes.
- Cuts of the peer port in one or both directions were reported in 7 to 8 s.
