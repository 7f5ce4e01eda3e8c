# K730: a live call got `call_ended`

**Found by** model-run tests of the SDK and of a recorded mesh, on real processes. An application hangs up on that status, and pending messages were abandoned.

| How it showed | Cause | Fix |
|---|---|---|
| `call = std::make_unique<Call>(options)` gave the peer `call_ended` for 160 ms in 16 of 16 calls | Only the repeats of a hang-up were withheld for an open successor, not its first three copies. | The instance ends as replaced. The successor sends its own hang-up in any case ([K731](K731-hang-up-never-arrives.md)). |
| A restarted caller got it for about 100 ms in up to 19 of 32 calls | Each relay of the closing instance stores the hang-up, but a withdrawal reaches only the rendezvous relays and the successor's. The caller's own relay answered first. | A stored hang-up of an unheard instance, or one that is over 1 s old, is held for 0.8 s. A later location of another instance overrides it. |

A caller that returned from an outage had the second fault too. A withdrawal has no relays, so it did not advance the newest location, and the next stale answer undid it. It also expired after 13 s, and the hang-up after 3 minutes.
A relay now keeps both equally long.

Discarding the first copies, as the finder suggested, was rejected on paper: the older instance's final counts would not arrive while its successor runs.

**Cost.** `call_ended` comes 0.8 s later for a caller that was offline, has restarted, or has never heard its peer.

**What remains.** If another process or device opens the ticket less than a round trip before this one closes, the hang-up is still first, and the peer has `call_ended` until it hears the successor.
Only a delay of every hang-up would cover that. The same holds for a successor that is offline and has withdrawn nothing.

**Tests.** `MiddleboxTest.CloseAfterTheCallIsOpenedAgainSendsNoHangUp`, `StoredHangUpTest` and `LocationStoreTest`.
