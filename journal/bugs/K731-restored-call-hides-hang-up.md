# K731, third case: a restored call hid its hang-up

**Found by** a model-run test of faults from public reports. Within a day of any relay's expiry, a caller that was suspended during its peer's hang-up restored the released call, and stayed at `peer_silent`.

**Cause.** Relays forget a hang-up after some minutes, and rely on the revocation of the released call. A restorable call gets none.

**Options.** A final release after any close is simpler, but a participant may have opened the call again behind a partition, and that call would end when the partition does. The leader cannot tell at the release.

**Fix.** The call is restored as before. If a participant had closed it shortly before its release, and the other hears nothing for 5 s after the restoration, it is released for good (`RecentHangUp`).
The first version waited for the reason `peer_silent`, and failed the original case: a resumed caller reports `no_relay` first, and relays report no change of the reason.

**Test.** `RelayMembershipTest.RestoredCallEndsOnlyIfItsCallerHasMissedAHangUp`.

**Cost.** `GET` gives 200 for up to 13 s, and the call gets a second record.

## After an election

Only the leader that saw the close knew of it, so after an election the caller still stayed at `peer_silent`.

| Option | Result |
|---|---|
| Store the hang-up in the call's record | Not built. A control node of 0.3.0 refuses a record with an unknown marker, and each close would cost a write. |
| **Followers keep it too** | They get the same reports, and a new leader keeps what it has learnt as a follower. |

**Cost.** A follower looks up each listed call, as the leader does. That was not measured.

**Test.** `RelayMembershipTest.HangUpBeforeAnElectionEndsARestoredCallUnlessItWasOpenedAgain`, which failed without the fix.

## After a restart

A node that restarts [copies the hang-ups of the others](K946-standby-listing-defeats-the-hold.md#a-restarted-node-asks-the-others). `HangUpBeforeARestartTest.EndsARestoredCall` failed without that.

**What remains.** The leader does not know of a hang-up if all nodes have restarted at once since (`HangUpBeforeARestartTest.IsExpected*`), or if it has missed that report while it ran.
