# K844: after its ticket's relays were replaced, a caller's late hang-up never arrived

**Found by** a model-run test of the fixes for [K721](K721-replaced-relays-end-calls.md) and [K731](K731-hang-up-never-arrives.md), on real processes: 6 of 6 peers kept `peer_silent` after a close in an outage of 13 s.

**Cause.** After its first 10 s, the closer dialled only the relays of the ticket.

**Fix.** It takes the last primary, the relays of the newest list, and then the other known ones, in turn.

**Cost.** None measured.

**Test.** `RelayReplacementTest.HangUpAfterALongOutageReachesARelayThatTheTicketLacks`.
