# K1080: a false exemption hid a full link, and all flows rushed onto it

Found by a model-run trace of generated cable cuts. All figures are simulated.

**How it showed.** Seconds after a cut had settled, dozens of flows lost 0.2 s of audio at once. One of 12 generated cuts had 7.1% of bad windows from 10 s after the cut.

**Cause.** The overflow of a short queue missed one lane for 250 ms, so the controller exempted it, and called the bottleneck not shared. The ingresses then knew no bottleneck on the pair's
other trunks. They moved all flows there that lacked video, up to three times the capacity.

**Fix.** An exemption by loss also needs under 30% of the other lanes' loss over the whole congestion, with a half-life of 5 s. At the onset the two measures are the same, so a capped host is found as soon as before.

**Test.** `LanePoolTest.LaneThatHasSharedAnOverflow...` fails without the fix. The original scenario, played for 64 s, has no exemption and no rush.

**Cost.** A lane that leaves a shared bottleneck, as after a route change, stays paced for some seconds longer. That was not measured.

**What remains.** That scenario has queues of 5 ms, under two datagrams. Single flows there lost up to a fifth of their audio for tens of seconds, which left 2.4% of bad windows. `tiny_queue_of_many_lanes` is the expected failure of such a queue. Half of its bad windows were [K1201](K1201-long-batches-overflow-a-tiny-queue.md), and the rest, which 0.3.0 has too, was not traced.
Four busier cuts of 50 s, with 75 to 104 calls, had no bad window from 10 s after the cut, and 1.5 to 2.6 moves per flow. They were run only with the fix.

**Its tester** found a regression on real processes. Behind a full policer, 60% of loss on one relay's trunks gave gaps over 1 s in 4 of 12 runs: the healthy lanes had shared the policer's loss, and so were not exempted.
The long-term condition is now waived above 30% of loss. Simulated on 20 seeds, that case has 98.8% of its audio, against 97.6% with the first form, 99.05% without the fix and 98.2% on 0.3.0. At 30 and 45% of loss all forms are equal.
`LanePoolTest.LaneThatHasSharedAnOverflowIsExemptFrom*` fails without the waiver. The generated cut that first showed the bug was not played again.
