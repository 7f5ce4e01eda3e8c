# K184: a close inside a callback blocked the application's loop

**Found by** a model-run test of the clients (`clients2/close_in_callback_blocks_loop.py`). The fix of [K114](K114-hang-up-sent-once.md) caused it.

**Symptom.** With `use_application_loop`, `wovenline_process_io` blocked for a round trip after a callback had closed its call, and for 2 s if the link was cut.
The loop's other calls lost that audio.

**Cause.** The thread that repeats the close held the call's lock while it waited, and `process_io` takes that lock again after each callback.

**Fix.** The thread releases the lock while it waits.

**Test.** `MiddleboxTest.ProcessIoDoesNotWaitForTheConfirmationOfACloseInItsCallback` fails without the fix. In the original case the longest call takes 1 ms.

**Cost.** None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The original script passes, and 480 processes that closed or exited in 16 ways had no hang or crash.
