# K926: each stall of a lane's worker costs other workers' calls 100 ms of audio

**Found by** `search-faults --many-workers --cpu-faults`, seeds 7310020 and 7310094.

**How it showed.** Flows that left the relay lost 5 or 6 packets in each stall of 500 ms of one worker. The other direction lost none.

**Cause.** A stall is detected after about 100 ms. The packets that had been handed to the worker by then stayed in its queue, and expired there.

**Fix.** When its view of the lanes changes in the first 800 ms of a stall, a worker takes that queue and forwards its packets again. Those for the stalled worker's own callers return to it.
The two scenarios failed on 8 and 5 of 12 seeds, and then on none (simulated, together with [K925](K925-shed-callers-leave-late.md)).

**Cost.** One copy of that queue for each such change.

**Test.** `StarvedRelay.AudioThatWaitsForAStalledWorkerTakesAnotherLane`. Without the fix its scenario has 98.7 to 99.3% of the audio on 10 of 12 seeds, and with it 100%.
