# K19: a slow `on_discarded_packet` made the next packet late

**Found by** a model-run test of clocks and receivers (`clocks/slow_discard_callback_late_packets.py`).

**Symptom.** With a callback of 5 ms and stalls of 0.5 s, up to 30 packets in 48 stalls were late, the oldest 442 ms.

**Cause.** `FlowReceiver::pop_packet` ran the callback inside its loop, and checked the next packet against the reading from before it.

**Fix.** Discarded packets are marked, and reported only by the call that finds the queue empty. That holds for the SDK and the lab's two
drivers alike. Reading the clock again after each callback would also be right, but would spend the deadline of timely packets on a measurement.

**Test.** `FlowReceiverTest.DiscardObserverDoesNotRunBetweenTheClockReadingAndAHandoff`. The original case now has no late packet in 48 stalls;
the oldest is 373 ms (real processes).

**Cost.** The callback runs after the `on_packet` calls of the same batch.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Callers drawn at random had slow packet and discard callbacks beside pauses of 400 ms. No packet was late.
