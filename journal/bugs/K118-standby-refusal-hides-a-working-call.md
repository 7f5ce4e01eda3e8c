# K118: one standby's refusal gave `ticket_expired` while audio flowed

**Found by** model-run tests of admission and clocks (`admission/false_ticket_expired_while_carried.py`, `clocks/standby_refusal_hides_working_call.py`).

**Cause.** Each connection set or cleared the call's rejection, so the last in the list decided.

**Fix.** Expiry counts only while no relay holds an answering session. Each refusal counts once, so an old one does not explain a later outage.

**Test.** `RelayDialTest.StandbyThatRefusesTheTicketDoesNotChangeTheStatus` failed before the fix. Both original cases pass. No cost is known.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix and repeated both original cases, which pass.
