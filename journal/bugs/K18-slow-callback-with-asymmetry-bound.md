# K18: a slow callback got late packets under a true asymmetry bound

**Found by** a model-run test of clocks and receivers (`clocks/slow_callback_late_packets.py`).

**Symptom.** With `max_access_asymmetry_ms = 10` on symmetric links and an `on_packet` of 20.5 to 25 ms, over a third of the packets were more
than 400 ms old at the handoff, the oldest 541 ms.

**Cause.** The bound turns a round trip *R* into a least one-way delay of (*R* - *A*) / 2. That needs a lower bound on the round trip in the
network. The link's minimum also contains the wait in the caller's own socket, so the caller's clock moved back by half its backlog. An
application loop with a slow tick had the same effect, over UDP and TLS: 49.5 ms at a tick of 120 ms. The relays' own proof needs only
causality, and local delay merely widens it.

**Fix.** The driver keeps upper bounds on both local parts of a round trip over the last 2 to 4 s, and `CallClock` subtracts their sum from *R*.

| Part | Upper bound |
|---|---|
| From the clock reading of `poll` to the transmission | A second reading after the flush |
| From the arrival of a UDP datagram to its processing | `SO_TIMESTAMP`, with the largest offset of the wall clock since the socket was last empty, because that clock can step |
| The same over TLS | The time since no stream had an event |

**Rejected.** Passing the socket delay to the link, as relays do. The link would report it as hold time, so the relay's rate control would
no longer see the backlog of a receiver that is short of CPU. It also gives nothing for TLS.

**The same mistake elsewhere.** [K19](K19-slow-discard-callback.md) used an old clock reading, and the gateway did not count the wait in its input
socket ([K126](K126-gateway-input-wait.md)). A send that waited over 500 ms for the lock started a new epoch; a frame that has expired by then is now dropped and
counted. A relay reports the wait in its UDP socket as hold time, so that is not part of *R*.

**Test.** `SlowApplicationLoopTest`, over UDP and TLS. The original case now has 0 late packets of 6,646, the oldest 383 ms (real processes).
Over TLS, the cap of [K170](K170-late-packets-over-tls.md) now excludes the same delay, so that variant fails only without both: by 34 ms, in two of two runs.

**Cost.** The bound saves less by half the longest local delay. Over TLS that is up to 25 ms, and each pass with TLS input makes two more system calls.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Tried slow callbacks, paused callers, loss and a throttled relay under a true asymmetry bound. No packet was late over
  UDP. Over TLS, 6% loss gave packets up to 480 ms old, and a throttled relay up to 410 ms; ec7ab6e has both.
- With the subtraction of local delay removed, the changed test still fails over UDP in three of three runs. Its TLS
  variant passes without the subtraction, and did so before the change for K174 too.
