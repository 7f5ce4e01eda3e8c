# K821: a standing queue silences a downlink whose audio is provable (open)

**Found by** a model-run test of the clock fixes, also on 0.3.0. Behind a queue of 150 ms each way, audio was 210 ms old. The caller got all of it for 10 to 20 s, and then none (3 of 3 real calls). With 100 ms it kept all.

**Cause, from reading.** `CallerDownlink` takes the link's base round trip as the delay ahead. That follows the queue after 10 to 20 s, and the relay then drops audio that the receiver's retained bound would still prove.

**Test.** The expected failure `standing_queue_silences_a_downlink`. No fix has been tried.
