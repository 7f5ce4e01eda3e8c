# Generated radio links

**Problem.** Rate control was tuned on smooth caps, and recorded links gave it 6.5% bad audio windows. The recordings'
licences keep them out of this repository, so tests need links of the same kind from a seed.

**Options.**

| Option | Result |
|---|---|
| `capacity_variation_percent`, which existed | A new rate every 200 ms, with no memory, stall or batch. The scorecard family on it had not shown the fault. |
| Shuffled blocks of the recordings | Not built: it would ship their data. |
| A log-normal rate | Rejected from the statistics. The recordings are skewed downward: at a coefficient of variation of 0.35, their first percentile is about 0.2 of the mean. A log-normal rate has 0.43, and a normal one 0.18. |
| Two Gaussian processes on a linear rate, a floor, exponential stalls and batched delivery | The table below matched except for the first percentile (LTE 0.29, UMTS 0.35, Wi-Fi 0.38). Calls had 3.3% bad windows and 87% decodable video0, against 6.3% and 83% on the recordings, and no bad window on LTE. |
| The same with fades of 0.6 to 3 s down to a lower floor (chosen) | 5.7% and 83%. |

Our wrong guess was that stalls cause the bad windows. It is the rare deep fade, while video is in flight.

The calls are simulated, seed 1, with the access controller of 0.2.1: 65 video calls in 13 groups, with each recording replaced by the model
of its kind. With outages, the recordings give 33% bad windows, 91.9% of audio on time and 70% of video0. We first copied their count of gaps over 0.5 s into
`outages_per_minute = 1.5`, which gave 54%, 87.0% and 65% without fades, because the ramps around an outage lengthen it. The value 1 gives 40%, 91.4% and 68%.

## The fit

Means over slices of 60 s; each cell is recorded, then generated. The recordings are from Mahimahi (Winstein et al., NSDI 2013), Zhuge (Meng et
al., SIGCOMM 2022) and LeoCC (Lai et al., SIGCOMM 2025). The parameters were set from these statistics in two steps, without an optimizer. The last two rows have
`outages_per_minute = 1.5`.

| Kind | Mbit/s | Variation, 100 ms | Variation, 1 s | First percentile of 200 ms, over the mean | Correlation at 1 s | Opportunities per busy ms | Gaps a minute over 20 ms | 50 ms | 100 ms | 200 ms | 500 ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| lte | 6.3, 6.0 | 0.43, 0.42 | 0.32, 0.34 | 0.21, 0.13 | 0.43, 0.43 | 1.4, 1.5 | 122, 144 | 23, 32 | 3.0, 3.0 | 0.1, 0.1 | 0.0, 0.0 |
| umts | 1.7, 1.8 | 0.36, 0.35 | 0.30, 0.30 | 0.21, 0.24 | 0.59, 0.54 | 1.2, 1.2 | 334, 310 | 23, 28 | 1.8, 3.0 | 0.5, 0.1 | 0.0, 0.0 |
| weak | 0.6, 0.7 | 0.38, 0.35 | 0.32, 0.29 | 0.29, 0.29 | 0.51, 0.46 | 1.0, 1.0 | 954, 763 | 36, 40 | 2.8, 2.5 | 0.2, 0.5 | 0.0, 0.0 |
| wifi | 20.5, 20.4 | 0.28, 0.32 | 0.21, 0.26 | 0.20, 0.20 | 0.45, 0.29 | 1.8, 1.8 | 8, 11 | 2, 3 | 1.2, 1.1 | 0.2, 0.1 | 0.0, 0.0 |
| starlink | 6.8, 6.8 | 0.19, 0.19 | 0.15, 0.14 | 0.58, 0.61 | 0.53, 0.35 | 1.9, 1.7 | 6, 6 | 4, 3 | 1.1, 1.1 | 0.0, 0.2 | 0.0, 0.0 |
| lte with outages | 4.9, 6.0 | 0.59, 0.55 | 0.50, 0.46 | 0.02, 0.01 | 0.63, 0.45 | 1.4, 1.6 | 233, 150 | 41, 36 | 7.5, 9.1 | 3.1, 4.7 | 1.0, 1.8 |
| umts with outages | 1.5, 1.8 | 0.53, 0.47 | 0.47, 0.40 | 0.00, 0.01 | 0.60, 0.49 | 1.2, 1.3 | 305, 300 | 44, 35 | 10.0, 9.2 | 7.0, 4.8 | 2.2, 1.9 |

**Limits.** The weak recordings are scaled 4G ones, and they and Wi-Fi show nothing below 200 ms. Starlink rests on one
recording, and its stalls are random here, not every 15 s. Capacity does not depend on the load, and there is no random loss.

## Other decisions

- **Traces are link conditions.** The prototype (experiments/lab_traces.patch) kept them in the call group, so no event could set one.
  The reports of both were equal on the recorded links.
- **An event's trace starts with the event.** Otherwise two injections meet different parts, and two programs cannot be compared.
- **The emulator has one access link per address, not per socket.** Before, a new source port or a rebind got an empty queue, which the simulator did not give it.
- **The trunk between two listening ports is always on the lossy ECMP member.** With a plain hash, three seeds of four would test nothing.
- **The parser** was tried on 27 variants of one file. It took a spreadsheet's `#REF!` for a comment and rejected `5.0`; both are fixed.
  It rejects a header line and `1,500`, quoting the line.
