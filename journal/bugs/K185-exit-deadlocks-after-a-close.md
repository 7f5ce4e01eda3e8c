# K185: an exit deadlocked if a static object closed a call

**Found by** a model-run test of the clients (`clients2/exit_deadlocks_after_earlier_call.py`). The fix of [K114](K114-hang-up-sent-once.md) caused it.

**Symptom.** A process never ended if it had closed one call, and a static object closed a connected one during `exit`.

**Cause.** Once the exit handler has joined the closing threads, a close is finished on the calling thread. That thread still held the call's lock, and took it again.

**Fix.** The lock is released first. These closes run one after another, so they share one timeout of 2 s.

**Test.** `ProcessExitAfterCloseTest.StaticObjectMayCloseAConnectedCall` fails without the fix. No test covers the shared timeout.

**Cost.** After that timeout, further static objects send only the three immediate copies of their hang-up.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The original script passes, and 480 processes that closed or exited in 16 ways had no hang or crash.
