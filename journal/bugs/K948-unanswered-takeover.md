# K948: a standby that never heard its TURN client called it healthy, and defeated the hold of its call

**Found by** a model-run test of the operator's views with Chromium. If the clients could not reach their standby, a crash of their relay gave `no_relay`, and 0.25 s later `degraded: false` for good (4 of 4 calls).
Behind a partition, 4 of 4 live calls got 404 at their relay's expiry, despite [K807's fix](K807-live-call-of-an-expired-relay.md).

**Cause.** A standby that offers a takeover is the participant's primary, so that the peer seals for it. Its session then reported a status and listed the call, with no evidence of the client.

**Fix.** The session does neither until the client has answered (`CallerLink::is_unconfirmed_`).

**Test.** `TurnFailoverTest.StandbyReportsTheClientOnlyOnceItAnswersTheTakeover`, which failed without the fix.

**Cost.** The successor's status comes one round trip of the client later.

The finder's script passes on real processes with the fix (one run).

**Its tester** saw in one run that the peer has `degraded: false` for 1.4 s during an unanswered takeover, and that the record gains a session of 3 s.

The unanswered instance's reports made it look like a muted caller, and its session counted all that it had sent as on time. After 1.2 s its reports now say that it receives nothing, and its packets count as estimated losses.
`TurnFailoverTest.UnansweredTakeoverKeepsThePeerDegradedAndDeliversNothing` failed without that. The session of 3 s stays in the record, with its gap.
