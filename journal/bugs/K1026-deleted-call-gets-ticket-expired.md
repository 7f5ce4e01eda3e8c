# K1026: a deleted call first reported `ticket_expired`

**Found by** a model-run test of the core, on real processes: 10 of 10 callees that opened a call after its deletion, and some running calls that were dialling a standby. An application answers that reason by opening the call again.

**Cause.** The status took any rejection of the ticket for an expiry, and was updated before the instance stopped for the rejection of an ended call.

**Fix.** The instance stops first. The finder's script gives 0 of 10.

**Cost.** None.

**Test.** `TicketEnforcementTest.OpeningOfARevokedCallNeverHasTicketExpired`, which failed without the fix.
