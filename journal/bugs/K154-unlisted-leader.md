# K154: a leader that the others no longer listed stopped the API

Found by a model-run test of the operator's tools. After the documented replacement of a host that still ran and led,
every listed node answered 503, and two were ready (`operations/reload_without_leader_stops_admission.py`).

## Cause

Nodes forward only to their `[[nodes]]`, and the unlisted leader kept appending, so nobody took over.

## Fix

A node's status has the names that it lists. The Raft leader reads them every 3 s, and hands over to a node that omits
it. Until then the others are not ready ([K115](K115-status-hides-lost-redundancy.md)).

## Test

`HealthReportTest.UnlistedLeaderHandsOverAndItsVoteIsReportedUntilItIsRemoved`.

## Cost

Up to about 4 s without admissions through the reloaded nodes.

## Rejected

Refusing the reload would not cover a restart with the new file.

## Test of the fix

A model-run test showed the same outage for a replacement with the leader's name
(`control_fixes/replacement_with_same_name_stops_admission.py`). The leader now compares its peer URL too
(`HealthReportTest.LeaderThatIsListedAtAnotherAddressHandsOver`).

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- The original case passes. Replacing a running leader by a host of the same name stopped the API; that case now passes
  too.
- Read the fix and reran the replacement with the leader's name, which passes.
