# K251: chrony's default polling silenced long calls

**Cause.** Between updates, up to 1,024 s apart, the kernel adds 500 ppm to `maxerror`. Relays held their best report at 100 ppm each, which still cost 205 ms.

| Option | Verdict |
|---|---|
| Require faster polling | No fix under defaults |
| Ask chronyd | Rejected: another protocol, and no socket in a container |
| Measure the oscillator from two narrow reports | Rejected on paper: it needs two updates, and chrony has measured that rate already. |
| Keep a trunk's claim while its delays are unchanged | Not built. It would remove the remaining cost, but does nothing for a new trunk. |
| Replace the kernel's growth by 15 ppm, NTP's own tolerance for a disciplined clock | Chosen |

The replacement applies only while `maxerror` grows at exactly the kernel's rate and the wall clock stays within 100 ppm of the raw one. Without the second
condition, a truthfully reported slew of 500 ppm would look like polling.

**Result.** Real processes with a mock of `adjtimex`, 920 s after an update: 2,907 of 2,907 packets, against none. No real chronyd was run.
The first pass of that case was void: it reads its polling interval from the manual, which then named a shorter one as an option.

**Limits.** The end of an interval costs up to 31 ms on each long trunk. A relay that starts without its state file has the kernel's whole bound until the next update, unless a neighbour in its region has a better one.

No proof can charge less than a kernel's bound. A true kernel has the timestamps of one that is off by its whole bound, on a trunk that has moved as much delay to one direction (`UndecidableDiscardTest.ImpreciseKernel*`).
That also rules out keeping a claim while the delays seem unchanged, because they can move at the rate at which the clocks drift.
