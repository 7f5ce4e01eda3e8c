# The cost of the deadline proof

**Problem.** The proof charges each access link twice. Two callers 100 ms from their relay got no audio, and in `world_mobile.toml`
over half of the missed audio had arrived in time and was discarded.

## Assertions

An application's clock and a backend's asymmetry bound both feed one second filter, which is intersected with the proof.

| Way to apply an asymmetry bound *A* | Verdict |
|---|---|
| The midpoint of a sample, plus or minus *A* / 2 | Not built. A retransmitted heartbeat is asymmetric by a whole round trip. |
| Narrow the filtered interval by the link's least round trip | Not built. After a route lengthens, it narrows old samples by the new delay. |
| **Shorten each sample at both ends by (least round trip - *A*) / 2** | Chosen |

Relays expire packets by an estimate that included the proof's cost, so callers now report what they save.

Real processes, gateways 100 ms from their relay, 250 packets each. The host has no NTP, so the gateways' `adjtimex` was replaced by one
that reports 3 ms.

| Gateways | Delivered | Oldest | Just after the links lengthen to 190 ms |
|---|---|---|---|
| Default | 0 | | 0 |
| `--system-clock` | 250 | 206 ms | 250, the oldest 392 ms |
| `max_access_asymmetry_ms = 10` | 250 | 205 ms | 30, the oldest 385 ms |

## Mobile links

In `world_mobile.toml`, a caller's interval exceeded the base round trip of its link by this much (simulated, one seed; each row adds
to the one before):

| Variant | Median, ms | p99, ms | Discarded in time | Verdict |
|---|---|---|---|---|
| A floor of 5 ms on the relay's error | 15.4 | 35.1 | 0.0149% | |
| A floor of 1 ms, so the kernel's 2 ms | 9.4 | 27.3 | 0.0117% | Chosen |
| Drift of 100 ppm, not 200 | 8.4 | 27.6 | 0.0112% | 1 ms is not worth the margin. |
| Samples never expire | 8.3 | 26.0 | 0.0133% | No gain, and a false sample would stay. |

The lower floor alone, on new seeds (simulated):

| Scenarios | Discarded in time, % | Bad windows, % |
|---|---|---|
| `world_mobile.toml`, 6 seeds | 0.0144 to 0.0119 | 0.342 to 0.347 |
| `thin_access`, 240 cases | 0.065 to 0.056 | 1.39 to 1.26 |
| `cellular`, 240 cases | 0.016 to 0.012 | 0.18 to 0.12 |

The headline did not move, and one batch of 40 `thin_access` cases delivered less (99.19% against 99.74%). Most of the remaining cost is
the links' own delay, 24 to 64 ms, which only an assertion removes.
