# K611: late packets on a trunk without a baseline

Figures are simulated.

**Problem.** Seeds 990000378 and 990003407 of `search-faults --unreported-clock-faults` delivered packets up to 425 ms old.

**Cause.** Printing each trunk's claim beside the true offset showed it. Two regions rebooted in turn, so their trunks had no baseline, and
believed a clock that was 181 or 311 ms wrong. The same relays' trunks to a third region had already refused that clock. So a measurement
contradicted it, and the accepted assumption does not apply. The evidence was kept by trunk, although the fault is the host's.

Aimed tests found the same defect for a trunk that opens after a false reboot or a standstill, a baseline that arrives late, a new relay in a
false or stepped region, and a rebooted relay that stepped siblings confirm. 23 of their 25 cases failed.

**Fix.** The trunks vote on their relay's report (`ReportVote`), and probes carry the result.

| Version | Late seeds of the two scenarios | What was wrong with it |
|---|---|---|
| Before | 14 and 15 of 20 | |
| A dispute ends the credit of trunks without a baseline | 2 and 0 of 20 | One baseline matched by chance while its route changed. A new relay's first probe preceded any vote. |
| A dispute after a reboot ends all credit, and a new clock waits 1 s | 0 and 0 of 100 | A neighbour with a wrong rate caused disputes. A relay without NTP was disputed for a report that it had from a true kernel: `provable_trunk_without_precise_clock` failed on 20 of 20 seeds. |

Both of those trunks now abstain. The change also exposed a step of 8 ms that one kernel's bounds show, and the sum of two hides. Trunks now cover it.

## Left open, by reasoning only

- A region that is false from its first start, and has more relays than a near true one, outvotes it.
- `WallClockClaim` adds steps and apparent standstills in one sum. That was real, and is [fixed](K650-steps-that-trunks-lost.md).
- A receiver keeps a bound that it has held for 3.9 s, so a baseline that arrives later protects only new calls.
