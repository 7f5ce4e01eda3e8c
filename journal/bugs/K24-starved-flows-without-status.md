# K24: flows under 98% without a status on an overloaded machine

**Found by** the lab's checker, in invalid runs. Most of those flows had not been examined.

**Symptom.** `silent_starvation` counted up to 57 flows a run.

**Measurement.** Six real runs of 25 s with churning calls and two faults of the control leader, five on one core and one on three. They admitted 6,610 calls, and 2 to 57% of their audio was
on time. A patched checker printed each flagged flow with its losses and statuses. Two runs had any, 11 and 21.

| All 32 flows | Least | Most |
|---|---|---|
| From the admission to the receiver's first send | 5,700 ms | 5,990 ms |
| From then to `degraded` or `unreachable` | 1,053 ms | 1,471 ms |

**Cause.** The harness. Its first window runs from 1 to 6 s after the admission, and needs a status by 7 s. The load generator opened these calls just before that window ended, so the window held only their first
2 to 19 packets. Each receiver got its status within 1.5 s of opening, including the SDK's second of set-up and a loop that ran hundreds of milliseconds late. No call that was opened in time was flagged.

**Fix.** None in the product. The checker is unchanged too: such runs are already reported as invalid, and counting from the admission is what shows a slow start in a valid one.

**Test.** `ReceptionMonitorTest.EveryWindowUnder98Percent*` already compares the status with every alignment of the window.

**Not shown.** The 12 flows of the earlier run on a VM cannot be examined any more, so the same cause is inferred for them.
