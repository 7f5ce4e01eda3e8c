# K5: A live call on a relay that has never reported was released

Found by a model-run test of admission. A firewall blocked one relay's reports, and its sibling drained. The call
carried every packet, and was released after the idle timeout. `status` had no problem.

## Cause

`IdleEvidence` visited only the directory, which a relay enters by its own report.

## Fix

Every relay to which another reports a usable trunk must give evidence, and the mesh view lists it as `#ID`. The leader
stores it in the ledger's directory as a contact without addresses, so later leaders know it too. It is in no ticket,
region or member list. It holds calls until it reports or is removed. The first fix kept it only in memory, and a leader
that was elected during its partition released its calls.

## Test

`ReleaseEvidenceTest.ReachableRelayThatHasNeverReportedHoldsCallsAndIsAProblem` in tests/control,
`CallersMayHaveMovedToAnUnreportingRelayThatIsThenCutOff`,
`NewLeaderKnowsAPartitionedRelayThatNeverReportedUntilItIsRemoved` and
`NewLeaderStoresAnUnreportingRelayThatRanOnlyWithoutALeader`. The original case is
`admission/live_call_on_unreporting_relay_is_released.py`.

## Cost and limits

No abandoned call is released while a relay without `control_urls` runs. `status` names the relay and that setting.
Exempting it is unsafe while callers can move to it. An ec7ab6e node parses the new entry as an ordinary relay (by
reading). A relay that no reporting relay has ever had a trunk to stays unknown: no message names it.

## Test of the fix

A model-run test found that a stopped relay which had never reported held calls while `status` had no problem. It now
stays in the view as down until it is removed.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Ran a relay whose reports were blocked, then stopped it. It held 5 of 5 abandoned calls while status said "No
  problems.", which is a regression.
- The original case passes. A restarted follower hid the relay that held abandoned calls, until the ledger stored that
  relay. A node of the previous release loads that entry and can lead; it lists the entry in tickets, which old and new
  SDKs tolerate.
- Stopped a relay that had never reported, restarted all control nodes, and removed it while a follower was paused.
  Status named it until then. Every abandoned call was released 19 s after the next leader change, and no live one.
- With the rule that every relay must report, timed and random faults released no live call. Once, a closed call stayed
  admitted while a distant relay was dead. Two tests were reversed on purpose, so more abandoned calls stay.
