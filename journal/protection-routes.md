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

Parity across flows on the second route was not built. A cut or a crash erases the packets of all flows on the path at once, so
the parity would have to be as large as the data. It would also need one relay that receives both routes, and that relay may be
the one that failed.
