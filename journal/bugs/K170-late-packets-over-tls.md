# K170: over TLS, packets were late under a true asymmetry bound

**Found by** a model-run test of the media fixes (`media_fixes/tls_loss_gives_late_packets.py`, `media_fixes/throttled_relay_gives_late_tls_packets.py`): packets of up to
456 ms at 6% loss, and of 410 ms with a relay that was short of CPU.

**Cause.** The bound credits each direction with about half of the link's least recent round trip. In a stream, one retransmission or a wait at the relay delays all those
samples, and in one direction only.

**Fix.** Over TLS that round trip is capped with the main stream's `tcpi_min_rtt`, and is zero if that is unknown. The kernel measures it without either process.
`tcp_ack_update_rtt` does not time retransmitted data from its first transmission, and the minimum includes the samples of the handshakes.

**Test.** `RelayDialTest.DelayInsideAStreamDoesNotCountAsTheRoundTripOfAnAsymmetryBound` fails without the fix. In the original cases the oldest packets have 386 and 384 ms.

**Cost.** The bound saves less behind a TCP proxy, and for minutes after the path has become longer.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Both original cases pass on real processes, with oldest packets of 382 ms. Throttled relays, rejoins, outages,
  handovers and a suddenly shorter path gave no late packet over TLS or UDP. An uplink queue of 0.9 s at a join gave
  packets of up to 496 ms, also on ec7ab6e; that became K174.
