# K928, open: a starved relay with few calls notices its shortage late

**Found by** `search-faults --many-workers --cpu-faults`. After [K925](K925-shed-callers-leave-late.md) and [K926](K926-packets-wait-for-a-stalled-worker.md), 8 of 600 seeds from 7310000 break
a promise: 22, 194, 277, 441, 455, 494, 572 and 586 above that number. Of the first 200, 7 did before and 2 do now.

**How it shows.** Audio is lost until 1.4 to 2 s after a `limit_cpu` of 300 or 600%, and some gaps reach 1.15 s.

**Cause,** traced for seed 7310022 only. The relay gets 0.001 cores, so each pass takes 160 ms and looks like a stall. Three or four such samples pass before it sheds and its callers ask a standby.
In seed 7310277, routes also kept the starved relay in transit. The others were not traced.

**What failed.** Announcing an overload after two stalled samples in a row. Replayed on 8 seeds each, the eight scenarios failed 32 times without that, and 31 times with it.

**Left to try.** Tell a quota from a stall by the number of separate waits in a sample. Count saturated transit relays by what they shed.

**Test.** `region_of_starved_relays_is_left_late` is the expected failure.
