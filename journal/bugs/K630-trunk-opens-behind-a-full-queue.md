# K630: a trunk that opens behind a full queue gives too little credit

Open. **Found by** the test of [K594](K594-bypass-through-the-same-queue.md#k630), which has the trace.

**How it shows.** On a trunk of 110 ms beside TCP in queues of 200 ms, audio is discarded in time at the queue's peaks. 8 of 40 simulated seeds miss 98% in a window or 99% overall.

**Cause.** All early exchanges are queued, by unequal amounts, and a credit ends at the midpoint of the trunk's bounds.

**Why it stays.** Until a faster exchange arrives, least delays of 300 and 190 ms with true kernels have the timestamps of 245 ms each way with a kernel that is 55 ms off. Credit beyond the midpoint for the 190 ms would make packets late by that much
on the symmetric trunk, which the proof excludes for any kernel. `UndecidableDiscardTest.TrunkThatOpens*` plays both, and their proofs are equal.

**Tried: finding a faster exchange sooner.** A long trunk sent a probe every 100 ms for its first 300 exchanges. On 16 simulated seeds of the scenario, it lost 642 audio packets in place of 606, with 3.4% bad windows
in place of 4.4%. It was not kept.

**Test.** The expected failure `trunks_open_behind_full_queues` shows it on 4 of 8 seeds.
