# K1162: the leader dropped a status event or sessions while it stored their call's deletion

**Found by** a model's reading for [K1161](K1161-reverted-deletion-makes-a-record-incomplete.md), and shown on virtual time.

**Cause.** The leader removes a call at once, and tells its table of histories only when the batch is stored. In those milliseconds, the call looked like one that had ended long ago.
A status change that was taken then left no event and no gap. If the five-minute check of the call's history fell there, it discarded the sessions, and the record had none.

**Fix.** Both look the call up in the undo log too.

**Tests.** `CallHistoryTest.StatusChangeIsTakenWhile*` and `.SessionsOutlastACheckWhile*`. Both failed without the fix.

**Cost.** A linear search of the unconfirmed changes, only for a call that no table has.
