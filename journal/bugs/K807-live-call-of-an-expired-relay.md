# K807: a live call got 404 once its cut-off relay had expired

**Found by** a model's reading of the journal, where it stood as an accepted risk of [K274's fix](../relay-membership.md#restoration). The call had audio throughout, and was restored only when the partition ended.

**Cause.** A dead relay and one that only its callers reach look the same, and the expiry released all calls that no relay reported.

**Fix.** The two differ for almost every call: the callers of a dead relay appear on another within a second. So after one idle timeout of absence, the leader stores the calls that were live in the relay's last reports
and have appeared nowhere else (`HeldCalls`). They stay admitted until the relay returns or is removed, another relay reports them, or ten expiry timeouts (200 minutes) have passed. All other calls are released at the expiry as before.

**What failed.** Holding every call that was listed in the relay's last 10 s, for a day, left 4,864 calls in `RelayReplacementTest`, whose bound is 300. The relay's last report of the call's slice is exact, and the hold is shorter.

**Tests.** `HeldCallTest`. The tests of the restoration used exactly this case, so their callers now move to the relay after its partition has begun.

**Cost.** A call that is abandoned in the 8 s before its relay crashes, or at the crash, stays admitted for 200 minutes unless the backend deletes it. The leader reads all calls once per such relay.

**What remains.** Callers that move to a relay behind its partition are unseen, and so are all to a leader that has started since. Their call gets 404 until it is restored. [K946](K946-standby-listing-defeats-the-hold.md) replaced the rule for "appeared nowhere else".

**Its tester** saw the calls held, except on a relay that the policy drains, which the first version took for one that had exited (`AbsentRelayTest.LiveCallOfARelayThatThePolicyDrainsOutlastsItsExpiry`).

**No rule can separate the rest.** Callers that move behind the partition, and callers whose devices both die at that moment, cause the same reports on every relay that a node hears. So a rule that holds the first call holds the second too,
and with one absent relay that is every abandoned call. The release stays reversible instead.
