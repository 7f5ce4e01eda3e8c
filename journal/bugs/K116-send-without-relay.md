# K116: sends returned OK while no relay was reachable

**Found by** a model-run test of the clients (`clients/send_without_relay_returns_ok.py`).

**Symptom.** Seconds after `unreachable/no_relay`, 770 of 770 packets got `WOVENLINE_OK` and counted as sent.

**Cause.** A packet was accepted if it fitted the queue for packets that wait for a relay. Entries expire, so that queue never filled.

**Fix.** A call that is `unreachable` and has no relay drops the frame, and skips its sequence numbers. A silent link is still used until it is given up, because its uplink may
work, and `WOVENLINE_DROPPED` must mean that the packet is not sent.

**Test.** `SendResultTest.PacketsAreDroppedWhileNoRelayIsReachable`. In the original case, 0 of 770 packets get `WOVENLINE_OK`.

**Cost.** After such an outage, the packets of its last 400 ms are no longer sent.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix and repeated the original case, which passes.
