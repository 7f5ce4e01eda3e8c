# K148: background dials never tried TLS

**Found by** a model-run test of operations (`record/tls_callers_never_return_to_restarted_relay.py`, `record/tls_callers_do_not_replace_outside_standby.py`).

**Symptom.** Callers without UDP never returned to a restarted relay, and lost their outside standby.

**Cause.** A dial tried TLS after six hellos. A background dial times out after four.

**Fix.** While no relay answers over UDP, a dial tries TLS at once if the primary uses TLS or the relay has failed before.

**Tests.** `RelayDialTest.TlsCallerReturnsToARestartedRelay` and `TlsCallerHasItsOutsideStandbySoonAfterAFallback` fail without the fix. Both original cases pass.

**Cost.** A TLS caller opens a TCP connection to a dead relay about every 2 s.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- TLS callers left a drained region for their outside standby without loss, and returned after its restart.
