# K23: single packets of 404 to 410 ms on a busy machine

**Found by** the model-written independent check, and again by a model-run test of clocks. It had been put down to preemption without a measurement.

**Symptom.** About one packet in a run on a saturated machine was a few milliseconds late.

**Measurement.** A late packet needs both an age near the deadline and an uncounted delay, so the delays were measured instead. `read_clock_us` recorded the SDK's own readings.
One process ran 60 callers with their own threads, a sending thread for each, and 6 busy loops, on two cores, with a real relay. Each run took 30 s.

| Uncounted interval | Samples a run | Over 1 ms, before | After | Longest |
|---|---|---|---|---|
| From the SDK's last reading to the first line of `on_packet` | 1.1 million | 64 and 54 | 17 and 12 | 3.4 ms |
| From the harness's send time to the SDK's first reading | 0.55 million | 2 and 5 | 8 and 9 | 3.2 ms |

**Cause.** Both were at fault. The SDK checked the deadline, then copied the packet and released its lock. That release can wake a sending thread, which then preempts the call's thread. A harness
also reads its clock just outside the SDK at both ends, and can be preempted there.

**Fix.** The SDK reads the clock again after the release, as its last act before the callback. A packet that has expired by then is discarded, and counts as late and lost.

**Test.** `HandoffTest.PacketThatExpiresWhileTheLockIsReleasedIsDiscardedAndCounted`.

**Cost.** One more clock reading for each packet.

**What remains.** The first row is now as rare for each sample as the second, which spans only a function call. A thread can be preempted between any reading and the next instruction, so no library can remove
it. That is the same as a preemption inside the callback. An application that needs the age at a later instant has `send_time_us`.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Paused callers hundreds of times on busy cores. Over UDP the oldest packet was 396 ms old.

## The expected failure

`HandoffTest.PreemptionAfterTheLastClockReadingMakesAtMostOnePacketLate` preempts the receiver just after its last reading. Up to the callback, the SDK has the same readings as without the preemption, so it cannot decide otherwise.
