# K1029: a hang-up is slow if the caller has just lost its home region

**Found by** a model-run test of the SDK, on real processes. A callee that declined while its region was unreachable left its peer `unreachable` for 13 to 16 s, in 16 of 16 calls.
A call that was closed 50 ms after the loss of three relays took 37 s in 7 of 16. The peer's status is true meanwhile.

**Cause.** A closed call started no search. It [dials the known relays in turn](K691-hang-up-after-a-long-outage.md), for 4 s each, and those of its home region come first.

| Option | Result |
|---|---|
| Leave the region at the second attempt | 9.5 s in place of 13.5 s (virtual time). But after a plain outage the final counts then went to a distant relay, and `HangUpAfterLongOutageTest.RecordsTheFinalCountsAndNoFurtherSession` failed. It was undone. |
| Dial several relays in each attempt | Not built. An hour offline may take only 2 datagrams a second. |
| **Search once, and redial the relay that answers** | A decline takes 5.5 s, of which the ringing caller's requests take up to 4 s. A close just after the loss of all attached relays takes 3.3 s (virtual time). |

If no relay has answered 0.7 s after the close, three others get hellos over UDP until 4 s, if possible in other regions. The first that answers is dialled like any attempt, unless one of the caller's own answers within 0.75 s.
So after a plain outage the primary still records the close. The search's links carry nothing: a hang-up that precedes the heartbeat of a new session would be confirmed and not published.

A first version crashed: the plan of a closed call still named a dial that the search had removed. `PacketRouter` now skips such a path.

**Cost.** Up to 3.3 s of hellos to three relays for each close that no relay answers.

**Tests.** `DeclineTest` and `HangUpSearchTest`.

**What remains.** The search uses no TLS, because a closed call has [few spare sockets](K732-unconfigured-sockets-after-the-close.md), and it is not repeated after a longer outage. Those cases take 13 s or more
(the expected failure `DeclineTest.IsExpectedToBeSlowOverTls*`).
