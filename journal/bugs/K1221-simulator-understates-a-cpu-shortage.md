# K1221: the simulator understates a shortage of CPU (open)

**Found by** model-run [measurements of 0.3.0](../results-of-0.3.md).

**How it shows.** `cpu_overload` has no bad windows in the simulator, and 26% on real processes. The simulator's TCP also carries [a third more bulk data](../callers-tcp-in-the-lab.md) than the kernel's under loss.

**Cause.** Not traced. The costs in `src/common/cpu_work.h` were not fitted again after the redesigns. But that scenario's limit is relative to the relays' measured use, so an error that is common to all costs cancels.
`run` also enforces a limit by signals, which [cost the relay a part of it](../cpu-cost-model.md#the-lab-of-030).
In one [real trace](K110-cpu-shortage-hits-too-many-calls.md) the cost factor rose from 0.62 to 1.0 within 2 s of the onset, which the simulator lacks. The TCP model lacks the collapse of the window after a timeout.

**No fix was tried.** A fit by `bench/cpu/calibrate.py` needs idle cores, and its check by `cpu_overload` about 16 of them. The only host was saturated. Relays also use those costs for admission and shedding, so a new fit changes the product.

**Test.** None can be deterministic, because one side of the comparison is a real run. Until it is fixed, judge a change to CPU shedding by `run`.
