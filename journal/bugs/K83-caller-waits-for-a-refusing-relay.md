# K83: a TLS caller that joined during a drain waited 1.4 s

**Found by** a model-run test of the operator's tools (`operator/tls_caller_waits_for_draining_relay.py`).

**Cause.** A primary that had refused the hello got the 900 ms of one whose handshake is slow.

**Fix.** After a refusal, the first standby that answers is promoted at once, over UDP too.

**Test.** `RelayDialTest.TlsCallerLeavesARelayThatRefusesItAtOnce` failed before the fix. The original case has audio after 0.49 to 0.57 s. No cost is known.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix and repeated the original case, which passes.
