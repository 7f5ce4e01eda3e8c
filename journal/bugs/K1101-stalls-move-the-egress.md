# K1101, open: stalls during a CPU shortage move the egress to an overloaded relay

**Found by** a model-run trace of seed 104 of `stalls_during_a_cpu_shortage_hit_all_calls`. It and seed 109 have 85 and 83% of their audio, against that test's bound of 92.4%. Without the shortage, both have 100%.
At 14cb899d the journal had 86.5 and 91.1% for them, so seed 109 has since lost over 8 points. Which change did that is not traced.

**Cause,** traced for seed 104. Relay a-0 stalls four times in a row, and is 330 ms behind. Then 111 of the 158 callers on b-0 select b-0 as their egress too, since their peers have it as a standby.
So b-0, which is overloaded as well, sends their audio in single datagrams and not on a trunk. It sheds calls until the shortage ends, while a-0 has about 40% of its CPU to spare. No caller returns,
because an overloaded path gets no trial.

**What failed.** Simulated audio on time, in %:

| Tried | Seed 104 | Seed 109 | Other seeds |
|---|---|---|---|
| Nothing | 84.8 | 82.5 | |
| No move to an overloaded relay as the egress while the route has a receipt | 84.8 | 83.4 | Unchanged |
| The same while the ingress has a route at all | 89.5 | 87.1 | Whole calls on 12 seeds fall from 68 to 64% |
| The supply follows stalls after 900 ms, not 500 | 89.7 | 82.5 | Unchanged, but it would undo a part of K925 |
| A queue of 50 ms, not 100 | 82.0 | 83.1 | Five of six are worse |
| The same, and shedding to 85% and restoring to 80% | 84.5 | 80.9 | All six are worse |

So headroom does not help.

**Left to try.** Let a caller of an overloaded relay return to its peer's first egress without a trial, at a bounded rate.

**Test.** `stalls_move_the_egress_to_an_overloaded_relay` is the expected failure, on both seeds.
