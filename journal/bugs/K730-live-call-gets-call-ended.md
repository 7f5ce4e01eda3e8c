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

**Tests.** `MiddleboxTest.CloseAfterTheCallIsOpenedAgainSendsNoHangUp`, `StoredHangUpTest` and `LocationStoreTest`.

## A successor in another process

If another process opened the ticket just before this one closed, the hang-up was still first. The peer had `call_ended` until it heard the successor: for 40, 80, 160 and 360 ms at access round trips of 10, 30, 80 and 170 ms (virtual time).

| Option | Result |
|---|---|
| Hold every hang-up for 500 ms | It covers slower devices too. Three tests that require `call_ended` within 100 to 200 ms on a fast link failed. |
| The relay withholds a hang-up after another instance's hello | Not built. The closing report is sealed, and a hello that is still under way is missed. |
| **Hold it for 2.5 of the closing caller's access round trips, at most 600 ms** | No `call_ended` at those four round trips. |

The peer keeps its status in that time, so an ordinary hang-up gives no `peer_silent` and no event. It sends no message segment, so an unsent message still gets `NOT_DELIVERED` or goes to the successor.

A model-run test of that fix still got `call_ended` in 36 of 40 calls of three kinds, on real processes. Its script now gets none in 64.

| Kind | Cause | Fix |
|---|---|---|
| With `max_access_asymmetry_ms` | The report's round trip is less what that bound saves. | A closing report has the whole one. |
| Muted | The successor's first report waited up to 25 ms for a maintenance. | An instance with a predecessor sends it as soon as it can. |
| A round trip of 4 to 10 ms | The links' timers vary the arrival by more than the hold. | The hold is at least 50 ms. |

**Cost.** `call_ended` comes that much later: 50 ms on a fast link, and 210 ms at a round trip of 80 ms.

**Test.** `HangUpBesideSuccessorTest`, whose cases with a successor failed without the respective fix.

## Over TLS

A successor on the closing caller's network waits 300 ms for UDP too, so it was always slower than the hold. A closing report over TLS now adds that time and the further round trips. The hold also ignored that report's round trip
when a stored copy of the hang-up followed it, which undid the fix for `max_access_asymmetry_ms`.

**Cost.** `call_ended` follows a hang-up over TLS by 400 to 600 ms.

**Test.** `HangUpTest.IsNotReportedOverTls*`, which failed without either change.

**What remains.** A successor that is slower than the closing instance, is offline, or alone dials over TLS. Until its first datagram arrives, every node has the same input as in an ordinary hang-up, so any hold only moves the bound
(the expected failure `HangUpTest.IsExpectedToBeReportedIfAnotherProcessHasJustOpenedTheCall`). A TURN client's session has no hold, but its `call_ended` reaches no application.

Relays order two instances' locations without the transit delay. By reasoning, that adds no case: an instance first publishes after 450 ms of silence, so one that opens after the close is later by more than a usable path's delay.
