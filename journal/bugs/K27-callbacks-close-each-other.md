# K27: two callbacks that closed each other's call deadlocked

**Found by** a model-run test of the clients (`clients/close_from_callbacks_deadlocks.py`).

**Symptom.** A bridge closes both of its calls when either ends. Both threads stayed in `wovenline_close_call` in up to 16 of 40 processes.

**Cause.** Closing joined the call's thread unless it was the current one, so two threads could join each other.

**Fix.** Each call records which call its thread is joining. A close that would complete a cycle, of any length, detaches the thread. That thread is inside a
callback, and starts no other. Never joining from a callback would be simpler, but applications free `user_data` after the close, and rely on the wait.

**Test.** `CallLifetimeTest.CallbacksMayCloseEachOthersCalls`, with rings of two and three. The original case: 0 of 40 processes hang.

**Cost.** In a cycle, the rest of one callback runs after its call was closed. No order avoids that.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read the fix and repeated the original case, which passes.
