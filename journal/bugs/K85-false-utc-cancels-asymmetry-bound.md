# K85: a contradicted `read_utc_us` cancelled a true asymmetry bound

**Found by** a model-run test of clocks (`clocks/false_utc_cancels_asymmetry_bound.py`).

**Symptom.** With both assertions and a UTC that was 300 ms off, a call on long access links got no audio.

**Cause.** Both fed one filter, in which a contradicting sample replaces the earlier ones.

**Fix.** Each has its own filter, and is checked against the relays' proof separately. If both pass that but contradict each other, the bounds cover both, since either can be the true one.

**Test.** `AssertedClockTest`. The original case delivers 99.8%, as does its reference call (real processes).

**Cost.** One more filter in each caller.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix and repeated the original case, which passes.
