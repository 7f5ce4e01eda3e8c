# K78: a change of address over TLS cost up to 3.6 s

**Found by** a model-run test of the clients (`clients/tls_address_change_gap.py`).

**Cause.** The transport kept a main stream until its idle timeout of 3 s, so every redial went into the dead TCP connection.

**Fix.** The client reads `TCP_INFO`. After two round trips and 100 ms without an acknowledgement it opens a second connection, which replaces the first once its
TLS handshake is done. The link follows it as it follows a new UDP address, without a hello. This also covers a firewall that has lost its state.

**Rejected.** Closing the stream when the link becomes suspect takes half a second longer, and would turn each stall of a relay into a handshake from all its callers.
A stalled relay's kernel still acknowledges.

**Tests.** `ReplacesAMainStreamThatTheNetworkDropsBeforeItsIdleTimeout` failed before the fix. `KeepsTheStreamToAStalledServerWhoseWindowIsFull` guards the other side.
The original case has gaps of 332 to 381 ms.

**Cost.** One `getsockopt` per main stream at most every 15 ms, and at times a needless handshake after an outage.

**Limit.** The gap is about 100 ms and five round trips: two of silence, one each for TCP and TLS, and one until audio returns. That exceeds 1 s above (1,000 - 100) / 5 = 180 ms. One round trip
of silence is the least that shows anything, and would move the limit to 225 ms, at the cost of a handshake after many delay spikes. That was not tried. No test has a real TCP path this long;
the expected failure of [K79](K79-slow-fallback-to-tls.md) shows the same handshakes.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Moved TLS callers to an equal, a slower and a UDP-only network, and tried short outages and delay spikes. The measured
  gaps were under 0.8 s, and the new stream held for 30 s.
