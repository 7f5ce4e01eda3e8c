# K163: the fallback to TLS took 3.2 s if TCP did not reach the primary

**Found by** a model-run test of the SDK (`sdk/tls_fallback_ignores_standbys.py`).

**Cause.** Standbys were dialled over TLS only after 2 s, so that a stall of the relays does not cause three handshakes for each caller.

**Fix.** One standby is dialled after 400 ms.

**Test.** `RelayDialTest.FallbackTriesAStandbyWhenTlsDoesNotReachThePrimary` fails without the fix. The original case has gaps of 0.7 s.

**Cost.** A stall of all a caller's relays for over 0.6 s causes two handshakes in place of one. The relays' budget of handshakes bounds their CPU.

## Test of the fix

A model-run test found that TCP to the outside standby alone still takes 1.7 to 2.9 s, against 3.2 before (`media_fixes/tls_fallback_ignores_outside_standby.py`).

A stalled relay's kernel still completes the handshake of TCP. So if TCP has not reached the primary after those 400 ms, the cause is no stall, and all standbys are now dialled.
That case has gaps of 0.70 to 0.71 s. `RelayDialTest.FallbackReachesTheOutsideStandbyWithinASecond` failed before, and `StallOfRelaysWhoseKernelsAnswerCausesTwoTlsDials` guards the other side.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- If TCP reaches only the outside standby, the fallback still takes 1.7 to 2.9 s, against 3.2 to 3.4 s on ec7ab6e.
- With TCP reaching only the outside standby, the gaps are still 1.7 to 2.8 s.
- Under throttles, jitter, cuts and handovers, calls left throttled UDP once and stayed off it. A handover off such a
  network cost 0.85 s, against 0.6 s before.
