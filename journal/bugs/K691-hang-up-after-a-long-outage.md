# K691: a hang-up was lost after 10 s offline

The close was repeated only as long as relays keep a silent session. After a longer outage, the peer had `peer_silent` until it gave up, and counted all that time as lost audio. The closing caller's final counts
reached no record. [K114](K114-hang-up-sent-once.md) had rejected a longer timeout because it only moves the bound and holds the close threads. But the closing process knows the answer for as long as it runs.

| Option | Result |
|---|---|
| Repeat on the old links for longer | Not built again. It dials only the primary, which may have gone too, and sends without a pause. |
| Run the failover of a live call | Not built. It keeps a radio awake for the whole outage. |
| **After 10 s, drop all links, and dial the ticket's relays in turn for 4 s each** | The pause between attempts is a fifth of the outage so far, and at most 30 s. An hour offline takes under 2 datagrams a second (simulated). |

It ends with a confirmation, with the rejection of a deleted call, or after an hour, when a renewed ticket has expired. A close that is older than 10 s gives up its thread if over 128 of the 256 are in use,
or if the process exits. So it takes no thread from a new close, and delays an exit by at most a second.

The first version sent no report after 10 s, because a stale one [misleads the peer](K693-stale-close-counts-an-outage.md). But the session of a TURN client reads only reports, and its record then had 1,573 expected
packets for 201 sent (`TurnLateHangUpTest`, simulated). The receiver now ignores a stale report, and every attempt sends one.

Tests: `HangUpAfterLongOutageTest` (four of its seven failed before; the others guard successors and deleted calls), `HangUpTest.SurvivesAnOutageThatEndsTheSession`, which was an expected failure, and on real sockets
`MiddleboxTest.HangUpOverTlsSurvivesAnOutageThatEndsTheSession`.

## What remains

- While the caller is offline, no other node has received anything that depends on the close. A process that exits in that time takes the only copy with it, since the SDK writes no files. `peer_silent` is true in both cases.
  A crash in the same outage gives every other node the same input, and must not give `call_ended`. `HangUpTest.IsExpectedToBeLostIfTheProcessExitsOffline` is the expected failure.
- The peer learns of the close up to 30 s after the outage, and more if relays of the ticket are down.
- A peer that has restarted, and has heard no instance yet, accepts the late close if a successor has been [offline for 3 minutes](K1185-late-hang-up-ends-an-offline-successors-call.md). That successor's return withdraws it.
