# The form of protection routes

**Problem.** A failover on a long hop is too slow for the packets in flight, so such flows send their audio on a second route all
the time. That nearly doubles audio's trunk bytes in a calm mesh.

Simulated, up to 3 seeds each, with audio calls from one region to 12. The columns are the loss of a relay, the
loss of a region, and `world_brownouts` scaled down. Each cell has bad windows in percent, then trunk bytes per payload byte.

| Form | Relay | Region | Brownouts |
|---|---|---|---|
| None | 6.48, 2.57 | 30.6, 3.02 | 0.55, 3.86 |
| Through the standby in the egress's region, as before | 0, 5.10 | 21.8, 5.76 | 0.09, 5.35 |
| The same, for every second packet | 2.13, 3.87 | 22.7, 4.44 | 0.16, 4.65 |
| The same, for the share of packets that limits an outage to 60 ms | 0.28, 4.21 | 23.8, 4.66 | 0.20, 4.60 |
| **Through the standby outside that region, where time allows** | 0, 4.14 | 0, 4.65 | 0.07, 5.05 |
| The same, only where an outage would exceed 120 ms, not 60 ms | 0.28, 4.09 | 0.33, 4.61 | 0.17, 4.46 |
| The same, wherever any packet would be late | 0, 4.39 | 0.33, 4.90 | 0.09, 5.36 |

**Decision.** The outside standby. It is cheaper than the home standby, and the same duplicate covers the loss of the region. Every
cheaper form misses the brownouts' target of 0.1%.

## Parity and pairing

`experiments/protection_parity.patch` sends the XOR of packets of different flows on the second route. It can also hold a duplicate
until it shares a datagram with the next. *Long paths* are 100 generated meshes with ten calls over 50 to 160 ms and one cut, crash,
loss of a region, brownout or step of delay. *Brownouts* is `world_brownouts` with 166 calls on 42 relays, 4 seeds. Simulated; each
cell has bad windows and missed audio in percent, then trunk bytes per payload byte.

| Form | Long paths | Brownouts |
|---|---|---|
| None | 13.9, 0.70, 3.49 | 0.98, 0.147, 4.02 |
| Parity of up to 4 flows | 13.6, 0.66, 4.46 | 0.24, 0.066, 5.26 |
| Parity of up to 2 flows | 13.0, 0.76, 4.67 | 0.27, 0.067, 5.27 |
| Duplicates, paired when 130 ms are left | 0, 0.045, 4.74 | 0.20, 0.022, 5.28 |
| **Duplicates** | 0, 0.045, 4.88 | 0.14, 0.022, 5.35 |

Parity is no better than nothing against a cut or a crash, which erases all flows of a block at once. It also saves little at these
loads, because few flows share a route and a standby. Pairing saves 1 to 3% and spends 20 ms of slack, so it was not kept.

## One duplicate for two faults

Nearly all of the worst flows of `world_brownouts` ran from the lossy region to the region that failed. Their copy for loss went to
the egress, and had displaced the protection route. A disjoint protection route now comes first. On 8 seeds of those two faults alone,
bad windows fell from 8.6% to 0.13%.

The full scenario then had 0.010%, 0.014% and 0.31% on new seeds. In the third, the same flows lost up to 26 packets when the region
failed. Why their protection did not deliver is not isolated.
