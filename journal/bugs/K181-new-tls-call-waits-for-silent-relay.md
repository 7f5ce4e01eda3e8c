# K181: a new call over TLS waited 1.7 s for a silent first relay

**Found by** a model-run check of the record of calls, as a lead from one run.

**Cause.** A standby over TLS replaced a primary without a link only after 900 ms, which allows for slow handshakes. That also applied if the primary had not even answered the SYN.

**Fix.** A primary that TCP has not reached by the time a standby has finished all its handshakes is replaced after 45 ms, like a crashed one.

**Test.** `RelayDialTest.NewTlsCallDoesNotWaitForARelayThatTcpDoesNotReach` failed before the fix.

**Cost.** One lost SYN starts the call on a standby, from which it returns within 10 s.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The latest change was read only; nothing was found.
