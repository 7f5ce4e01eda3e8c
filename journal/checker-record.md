# How the checker records a run

**Problem.** One checker serves the load generator and the simulator. `herding.toml` has 64,000 flows, a flow's sender
and receiver run on different threads, and the report needs per-flow 5 s windows, flow-seconds, 250 ms route intervals
and arbitrary `[[windows]]`, each on a different time grid. The whole simulation may use 20 GiB.

**Options.**

1. *Counters updated on the fly*, per flow and grid. Not built. It needs the send time in the payload, one set of
   counters per grid and `[[windows]]` entry, state for reordering (gaps and complete frames), and a duplicate bitmap
   anyway. Every definition would be split between a sender half and a receiver half.
2. *A log per caller, analysed after the run.* Chosen. The sender appends 8 bytes per frame. The receiver writes 8 bytes
   at the packet's sequence number, which also finds duplicates. Each log has one writer, so there are no locks, and
   each field is one function over one flow.

**Measured** (real, the checker alone with a synthetic network, one thread recording, on the shared 32-core VM):

| Scenario | Packets | Generate, verify and record | Report, 4 threads | Peak memory |
|---|---|---|---|---|
| `world.toml` | 7.7 million | 0.97 s | 0.15 s | not measured |
| `herding.toml` | 161 million | 19.3 s (120 ns per packet) | 2.3 s | 2.6 GB |

That run played one flow at a time, so its logs were in cache; a simulation adds a cache miss per packet.

**Payloads.** Generating 1,150 bytes from the seed costs 144 hash steps at each end. A body is instead a slice of one
18 KB random table, at an offset chosen by a 64-bit hash that is also in the payload. Writing is a `memcpy`, checking a
`memcmp`, and the test flips every bit and tries every shorter size. Two packets share a body with probability 1/16,384,
so a splice of one packet's head onto another's body is missed that rarely.

**Several machines.** The first header split a call's callers over machines and shifted times at the merge. Keeping both
callers in one process removed the clock error from latency, and the shift with it.

**A wrong start.** The checker and the network model each got a recorder of wire bytes at the same time. The network's
stayed, because it already sees every datagram.

**Readings of the definitions.** Where a definition allows two, the checker takes the one that is harder on the mesh:
`first_audio` waits for both directions and counts a call without audio at its full length, a `degraded` status in a
flow's dropped partial window is false unless a whole window nearby is bad, and histograms round up.

## Two violations that could not be counted

`loop` and `over_six_relays` read the route that the SDK reports, and the parser that the SDK shares with relays refused
such routes. A faulty mesh would have shown only as loss. Now the parser accepts any route that the header can state, and
relays check it where they forward.

`tests/faulty_relay` replaces two functions at link time, so that the ingress writes a bad route and no relay checks it. The
packets really take that route, and the product has no switch for it. Tracing each packet inside the network model would
also catch a relay that falsifies the header. It was not built: datagrams are encrypted, packets are split and rebuilt from
parity, and copies may legitimately reach one relay twice.
