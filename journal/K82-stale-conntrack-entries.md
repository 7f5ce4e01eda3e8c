# K82: stale conntrack entries cost up to 3 s in a rolling restart

**Found by** a model-run test of field faults (`field/stale_conntrack_after_relay_restart.py`).

**Cause.** A call's UDP flow no longer reached a restarted relay. TLS did, but was allowed for standbys only 2 s after the last healthy UDP link, and the link to a
draining relay counted as one.

**Fix.** A draining relay no longer counts. A relay that UDP has already failed to reach is dialled over TLS without that delay, which only guards against stalls.

**Tests.** `RelayDialTest.DrainLosesNoAudio...` and `CrashTakesUnderASecond...` failed before the fix. The original case has a gap of 29 ms.

**Not fixed.** A call still has one UDP port, and its hellos keep the stale entry alive. So it stays on TLS or on another relay, and with `disable_tls` it does not reach that relay.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix and repeated the original case, which passes.
