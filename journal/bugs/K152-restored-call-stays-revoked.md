# K152: After a restore, relays refused the tickets of a call that the ledger had again

Found by a model-run test of the operator's tools. A call was deleted after a backup. After the restore, PUT gave 200,
and 10 of 10 callers got `call_ended`.

## Cause

Relays kept a revocation for 24 h, whatever the ledger said.

## Fix

A relay forgets its revocations at the first reply of a leader after it had none. A call that is really deleted is
revoked again if it attaches. Reporting each refusal to the leader was rejected, because the refused caller has already
ended.

A caller could still dial between the restored leader's start and its first reply. So a relay that has lost its leader
refuses a revoked call as unavailable for 3 s from its first dial, and the caller dials again. If no leader has replied
by then, the call ends. Withholding tickets until every relay has had a reply was rejected: it would delay each election.

## Test

`LoadReportTest.CallOfARestoredLedgerAttachesAfterItsRevocationIsForgotten` and
`ReportLogTest.LeaderIsLostWithItsFirstFailure` in tests/mesh test the two parts. Only the original case,
`operations/restored_call_stays_revoked.py`, tests them together. The wait has
`RestoredCallThatDialsBeforeTheLeadersFirstReplyAttaches` and `DeletedCallEndsWithoutAudioIfNoLeaderReturns`.

## Cost and limits

After an election or a failed report, a deleted call can attach for about 1 s at its old relays too. Without a leader, the
caller of a deleted call gets `call_ended` 3 to 4 s later than before, and can meanwhile use a relay that never had the
revocation.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- A restored call attached again. After a rolling restart of the control nodes, a deleted call carried audio for 0.84 s,
  as documented.
- The original case passes unchanged.
- The original script passes. Without a leader, a deleted call carried audio for up to 4.6 s; in a later test it got
  none.

## Revocations that a leader loses

A deletion just before an election reached a relay only when it next listed the call's slice, up to 9 s later. Every node now keeps the revocations of the last 2 s in which a leader stored batches, and a new leader repeats them.
`AdmissionTest.RevocationThatALeaderLoses*` and `.NewLeaderRepeats*` failed without that. It costs 24 bytes for each such revocation. A follower knows only the first relays of the tickets, so other relays still wait for the listing, as does one whose reply is lost.

Without a leader, a deleted call still attaches at a relay that lacks its revocation (`AdmissionTest.DeletedCallIsExpected*`). With all control nodes down, no design can tell that relay, and it must carry the admitted calls, whose tickets look the same.
Revocations from followers were not built: one that is cut off during a restore would end calls that the ledger has again, which is this bug's first form.
