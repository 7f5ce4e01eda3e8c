# K692: a restarted caller gets `no_route` after its peer's close, if the peer's region has failed

**Found by** a model-run review of the statuses.

**Cause.** A stored close may be stale: the peer may have opened the call again in its region, which is only cut off. The restarted caller [receives the same datagrams in both cases](../undecidable-statuses.md),
so no fix exists. `no_route` is true in both, whereas `call_ended` would end a live call.

**Fix, in part.** When the region returned, the caller got `call_ended` but kept its estimated outage, 952 packets after 20 s (simulated). The estimate now ends at the close.

**Cost.** None.

**Tests.** `HangUpTest.ReachesARestartedPeerWhenTheFailedRegionReturns` failed before that fix. `HangUpTest.IsExpectedToBeHiddenFromARestartedPeerAfterTheRegionFails` is the expected failure, and
`HangUpTest.DoesNotEndACallThatIsOpenedAgainInAnUnreachableRegion` its counterpart.

**A related case.** An instance that is offline from its opening to its close cannot know whether its peer has joined, or which layers it sends. It counts no expected packet.
A model-run check of a recorded mesh flagged that in 2 of 8 runs. An estimate would be as false for a callee that declines offline.
