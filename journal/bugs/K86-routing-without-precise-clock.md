# K86: without a precise clock, routing ignored what could be proven

**Found by** a model's traces of failing seeds (`traces/timely_trunk_is_not_chosen.toml`).

**Symptom.** After a region rebooted without NTP, a call stayed on a clean trunk with a round trip of 441 ms and got no audio, although a lossy one had 252 ms.

**Cause.** Such a call's proof costs the return delay too. Routing compared only the one-way delay with the deadline.

**Fix.** An advert says whether its relay's interval is missing or over 80 ms wide. If either end of a path says so, its delay counts twice toward the cost of lateness. A relay of ec7ab6e ignores the flag.

| The scenario on 24 seeds, simulated | Gaps over 1 s | Windows under 98% |
|---|---|---|
| Before | 9 | 17 |
| The round trip in `evaluate_path` alone: the search never offers the lossy path | 8 | 8 |
| A cost on each long link | 0 | 0 |
| The path's delay twice, in the search too | 0 | 7 |
| And in the search's pruning, which had discarded the lossy path (chosen) | 0 | 0 |

The cost on each link was rejected despite its result: it would replace a hop of 170 ms, which such a call can use, by two of 130 ms, which it cannot.

**Test.** `provable_trunk_without_precise_clock.toml`.

**Cost.** Between such relays, calls that still have a proof from earlier also prefer a short lossy path to a long clean one.

**What remains.** The bug's other seeds need a round trip over 400 ms to be proven, or a rebooted kernel that its neighbours cannot confirm. docs/clocks.md states both limits.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only, and only the journal's account of it.
