# K114: a hang-up is sent once

## How it showed

Model-run tests of admission, the receiver and the clients each found it. At 15% loss, a sixth to a third of peers never
got `call_ended` and counted an outage (`clients/hang_up_is_lost.py`). On a capped TLS link, half did without any loss
(`admission/close_on_capped_tls_link_is_not_sent.py`).

## Cause

Closing queued one report and one Detach, polled twice and closed the sockets. Nothing was retransmitted, and what a
link deferred or paced never left. A relay also dropped a report that its Detach had overtaken.

## Fix

Three losses needed three answers. The close sends three copies at once, past the link's timers, for a process that ends
abruptly. A background thread then repeats it until the primary confirms, for up to 2 s; that also keeps a TCP socket
open, whose close would reset the stream. And the primary publishes the close at the rendezvous relays, which a silent
peer asks anyway, for a peer that was offline itself.

Blocking in `wovenline_close_call` was rejected: it would stall the other calls of an application's loop. The descriptor
that the application knows is replaced before the thread starts, because programs may rely on the close to remove it
from their epoll instance.

The first version packed the report and the Detach into one datagram, with the Detach first. Against relays of ec7ab6e, no
peer of 80 then got `call_ended`. The report now leaves first.

## Test

The three `HangUpTest.Survives...` cases in tests/mesh/hang_up_test.cc fail without the fix.
`MiddleboxTest.ClosingRemovesTheFdFromTheApplicationsEpollAndTellsThePeer` covers the thread.

## Cost

A close starts one thread for a round trip, and `exit` waits for it: up to 2 s without a network. A caller that is
offline for longer still gives `peer_silent`. A standby keeps the closed connection for 2 s, and a worker remembers up to 65,536 closes.

## Test of the fix

A model-run test on real processes also found the fault with relays of ec7ab6e, and that a close just after the
primary's crash was lost (`call_fixes/hang_up_is_lost_with_crashed_primary.py`). Standbys now publish the close too,
which `HangUpAtStandbyTest` checks.

The final counts of such a close reached no record, because only a primary writes one. A repeat of the close now names one standby if the
primary is suspect and has acknowledged nothing. That standby records the counts, with one more failover, and confirms. A primary that did
get the close, but whose answers are all lost, thus gives a second, empty session.

A peer that was offline for over 13 s missed the close, which expired like the location of a waiting caller. Closes now have their own
table, with a lifetime of 3 minutes, and a later location of that participant removes the entry. By default the unused call is released
within 166 s, which also gives `call_ended`. A longer `idle_timeout_s` leaves `peer_silent` in between. A lifetime of an hour failed
`RelayMemoryStaysFlatUnderChurn`.

`HangUpAtStandbyTest.RecordsTheFinalCountsIfThePrimaryHasJustCrashed` and `HangUpTest.ReachesAPeerThatWasOfflineForAMinute` fail without
these two changes.

## Late hang-ups

| Fault | Change | Test |
|---|---|---|
| A caller that was offline for over 2 s gave `peer_silent`. | The close is repeated for 10 s, as long as the relay keeps the session. `exit` still waits only 2 s. | `LateHangUpTest` |
| The time until a late hang-up counted as lost audio. | The last location dates the close. Later packets, gaps, bad windows and freezes are withdrawn. | The same, and `LateArrivalKeepsTheLossBeforeTheClose` |
| A peer that was restarting ignored the close of an epoch that it had not heard (`clients2/hang_up_during_restart_is_ignored.py`). | A caller that has heard nothing accepts any close. | `ReachesAPeerThatWasRestarting` |

## Hang-ups that need a new session

A closed call dialled nobody, because a new session displaces that of a newer instance at a relay of ec7ab6e. The hang-up was therefore lost if UDP had just been blocked (`clients2/hang_up_needs_new_session.py`),
or if an outage had already ended the caller's connections.

Today's relays order instances by the first heartbeat, and say so in a spare bit of their notices. If every notice of the call had it, a closed call redials its primary, over TLS too. It sends the close only after
that heartbeat is answered, so a replaced instance is refused first. `HangUpWithoutUdpTest` and `HangUpTest.SurvivesAnOutageThatBeganLongBeforeTheClose` fail without the fix.

Two model-run tests on real processes then found that a delayed close could outlive its meaning.

| Fault | Change | Test |
|---|---|---|
| An application closed and reopened while offline, and the peer of the live call got `call_ended` (`clients3/delayed_hang_up_follows_reopen.py`). | A pending close sends nothing while a later instance is open in its process. Cancelling it would lose the hang-up if that instance is closed offline too. A withheld close records no final counts. | `MiddleboxTest.HangUpIsWithheldWhileTheCallIsOpenAgain` |
| The heartbeat of a closed instance's new session withdrew the close of a later instance (`call_fixes3/hang_ups/hang_up_cases.py two_hang_ups`). | A spare bit marks that heartbeat, and it withdraws nothing. | `IsNotRevokedByTheDelayedHangUpOfAnEarlierInstance` |

**Cost.** `exit` now also waits its 2 s for a call that was offline when it was closed. A primary whose confirmations are all lost can get a second, empty session.

**What remains.** The close is given up after 10 s (`IsExpectedToBeLostIfTheCallerIsOfflineUntilItsSessionEnds`), and a process that has exited can tell nobody.
A timeout of 60 s passed that test's outage of 12 s. It was not kept: it only moves the bound, and holds each of the 256 close threads six times as long. It was not run on real processes.

## Hang-ups that TCP retransmits

The kernel kept retransmitting the first copies of a withheld close. On real processes, 6 of 16 calls that were reopened over TLS 0.1 s into an outage gave the peer `call_ended`.
A withheld close now resets its streams once they have a retransmission timeout, and none of 16 did. `MiddleboxTest.TcpDoesNotRetransmitAHangUpWhileTheCallIsOpenAgain` fails without the fix.

**Cost.** If the reopened call is closed offline too, its hang-up needs a new connection before the process exits. 8 of 8 arrived, but only 3 of 8 on overloaded cores.

**What remains.** A close that is already in the network, or in a socket that the process does not hold, cannot be recalled. The peer cannot tell it from a close that no reopening follows.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- All 48 hang-ups arrived at 30% loss or across outages of 1.2 s. With the new SDK and released relays, 20 of 20 plain
  hang-ups were lost, a regression. So was a hang-up just after the primary's crash. Both were then fixed, and pass.
- Hang-ups arrive at 30% loss, with the primary cut off, over TLS and at a peer that was offline for 16 s. With relays
  or SDKs of ec7ab6e, plain hang-ups and rejoins work, but a cut-off primary can give peer_silent, as does an offline
  peer with old relays. A peer that learns of the close late counts the time since as lost audio.
- Two scripts pass, and 32 joins after the peer's reopening gave no false `call_ended`.
- The redial undid a successor's hang-up and briefly ended reopened calls; the repair passes 20 of 20. A reopening over
  TLS during an outage still gives a brief call_ended in 3 of 12 calls.
- Over TLS, a caller closed, reopened, closed and exited while offline. Since stalled streams are reset, its peer got `call_ended` in 1 of 2 calls if the link returned
  after 1.5 s, and in none after 3 s, against all before (one run). The reset stays, because the false `call_ended` that it prevents can end a live call.
