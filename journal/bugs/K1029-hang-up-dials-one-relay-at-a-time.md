# K1029: a hang-up is slow if the caller has just lost its home region (open)

**Found by** a model-run test of the SDK, on real processes. A callee that declined while its region was unreachable left its peer `unreachable` for 13 to 16 s, in 16 of 16 calls.
A call that was closed 50 ms after the loss of three relays took 37 s in 7 of 16. The peer's status is true meanwhile.

**Cause.** A closed call starts no search. It [dials the known relays in turn](K691-hang-up-after-a-long-outage.md), for 4 s each, and those of its home region come first.

| Option | Result |
|---|---|
| Leave the region at the second attempt | 9.5 s in place of 13.5 s (virtual time). But after a plain outage the final counts then went to a distant relay, and `HangUpAfterLongOutageTest.RecordsTheFinalCountsAndNoFurtherSession` failed. It was undone. |
| Dial several relays in each attempt | Not built. A closed call polls only its selected relay, and an hour offline may take only 2 datagrams a second. It would have to be limited to the first attempts. |

**Test.** The expected failure `DeclineTest.IsExpectedToBeSlowIfTheHomeRegionIsUnreachable`.
