# Measuring the nearest region

**Problem.** An admission names a region, which a backend can only guess, and before the admission the caller has no credential.

| Option | Outcome |
|---|---|
| Time TCP handshakes with the TLS port | Not built. It needs no change in relays, but each probe takes an accept and can evict a caller in its handshake, and a carrier's proxy answers for every region. |
| STUN binding requests | Not built. The reply is longer than the request, and only relays with TURN answer. |
| Hellos with a token from the control nodes | Not built. Each costs cryptography, to protect a reply that is worth nothing. |
| A probe of 15 bytes with a reply of 9 (chosen) | No state and no amplification. It shows a scanner that a relay exists, as the TLS port already does. |

The probes leave evenly over 240 ms, because a burst of 40 would queue for 69 ms on an uplink of 200 kbit/s and favour the start of the list.
Each region's three probes go to different relays, so a stale list still works.

Simulated, in `region_meter_test.cc`: with 40 regions 10 ms apart on that uplink, the nearest is found at each list index, also with two of its three relays dead. At 15% loss each way, all three
exchanges fail with a probability of 2.1%, so a silent region [gets two more](bugs/K1025-loss-hides-the-nearest-region.md). On real processes, round trips of 20 and 80 ms read 20.3 to 21.5 and 80.2 to 81.2 ms, natively, under qemu and Wine, and from Java.

**Limits.** A radio that takes over 400 ms to wake gives an empty result. The least round trip ignores a region's loss.
