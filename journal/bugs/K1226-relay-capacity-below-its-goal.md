# K1226: one relay does not carry 9,400 video callers at half load (open)

**Found by** model-run measurements with `bench/rated_load`, on real processes.

**How it shows.** 200 video callers take 57% of a worker, where the goal is 360 at half load. 9,400 callers over TLS had 98.4% of their audio in a run that was invalid, and have had no valid one.

**Cause.** A relay takes [about 2.4 times](../where-the-time-goes.md) the CPU of its kernel calls and cipher alone. [TLS](../tls-on-workers.md) costs more than UDP, and the load's driver shares the only host.

**No fix was tried.** It is a missed goal of speed, and admission refuses the calls that do not fit.

**Test.** None, because CI times nothing. `bench/rated_load/measure_load.py` shows it.
