# K670: `status` named wall clocks that had been corrected

**Problem.** In `tests/independent/run.py wrong_clocks`, both regions reboot with unsynchronized clocks that are 120 ms off in opposite directions. Later all four clocks step to the true time.
About 55 s after that, every control node still reported all four as contradicted (real, 0692f96f). No packet was late.

**Wrong guess.** Reading suggested the covered step. A line for each exchange of a real run showed that no trunk had one.

**Cause.** The relays rebooted while the delays were 407/31 ms, which became the baseline. The route then returned to 31/31 ms. A baseline with another round trip
withholds the credit, and the status counted that as a contradiction. A round trip depends on no wall clock, so it contradicts none.

**Fix.** The credit is unchanged. The status has a new condition, `unconfirmed`, which is a problem only beside degraded callers.

| When a changed round trip counts as a contradiction | Verdict |
|---|---|
| Always | K670 |
| Never | Not built. A false clock that causality does not detect would go unreported after any route change, as in the scenario `false_clock_bound`. |
| **Unless one delay, or the difference between the two, is unchanged by the wall clocks** | Chosen. A true clock is still named if both delays change by unequal amounts. |

The new tests found a second false status. When three relays of one region stepped or rebooted, only the single true relay of the other region had a majority of
contradicted trunks. A trunk now abstains from the status if its neighbour's step or reboot accounts for its result.

**Left.** A majority of false kernels still names a true one, unless [they are distant, and have stepped or rebooted](K650-steps-that-trunks-lost.md).

A true clock is also named if both delays change unequally during its reboot. Delays of 120 and 40 ms that become 220 and 80 ms have the timestamps of a kernel that is 100 ms ahead beside a reverse delay that rose by 140 ms.
The expected failure is `UnequalChangesOfBothDelaysDuringAReboot...`.
