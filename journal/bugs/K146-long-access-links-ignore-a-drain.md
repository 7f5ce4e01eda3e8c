# K146: callers with long access links ignored a drain

**Found by** two model-run tests of operations (`operations/long_access_callers_ignore_drain.py`, `record/drain_keeps_callers_with_long_access.py`).

**Symptom.** Each drain ran to its timeout, and every flow then lost 10 to 16 packets.

**Cause.** A standby had to fit the deadline with both callers' whole round trips and 50 ms, even if it was as near as the primary.

**Fix.** The check subtracts the caller's clock savings, and accepts a relay that is no more distant than the primary. This holds for every fault that uses it.

**Test.** `caller_on_a_long_access_link_follows_a_drain.toml` failed on 10 of 10 seeds before, and on 0 of 20 after. Both original cases lose no packet. No cost is known.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Callers with an access round trip of 200 ms followed every drain without loss, over UDP and TLS.
