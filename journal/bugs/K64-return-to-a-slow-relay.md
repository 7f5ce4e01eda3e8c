# K64: callers returned to a relay that was too slow

**Found by** a model-run test of the media path (`media/return_to_slow_relay.py`).

**Symptom.** The way from one relay to its callers gained 450 ms. They failed over, returned within 10 s, and had no audio until the fault ended.

**Cause.** A return needed only the peer's confirmation, which covers the uplink. And a relay in the caller's own region could never have the fault
"slow link", because all its delay counted as the caller's access link.

**Fix.**
- A return needs a round trip and route that fit the deadline, or a round trip no longer than the primary's. Without the second condition, calls on long
  routes would never return.
- A standby whose round trip is too long, and 100 ms above the primary's, has the fault in any region.
- A primary in the caller's region has it when a standby answers a heartbeat 100 ms sooner than the primary's fastest datagram of the same half second.
  A shared queue delays both, so it cannot cause that. Smoothed round trips would not do: an idle standby's lags by seconds.

**Tests.** `RelaySelectionTest` in tests/mesh: the return and a gradual rise failed before the fix. A third test checks that the caller's own delay moves nothing.

**Cost.** None measured; see [K65](K65-delay-taken-for-own-queue.md).

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Delay spikes on the caller's own link caused no failover over UDP or TLS. The original case passes.
