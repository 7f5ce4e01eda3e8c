# K703: Java confirmed messages that no application got

**Found by** a model-run test of the SDK on real processes. A sender got `DELIVERED` for 3 of 3 messages that a Java receiver never saw: once with a full heap, and once with a listener that did not override `onMessage`.

**Causes.** The driver acknowledged a message when it took it from the client, before the callback, so the binding had no way to fail. Another thread's send could also transmit that acknowledgement before `on_message` had started.
And the binding always set `on_message`, although Java's default method discards the message.

**Fix.** The driver peeks at a message, and confirms it after the callback. The new trailing option `accept_message` can defer a message for 100 ms; the binding does that if it cannot allocate the array or attach its thread.
It sets the callback only if reflection finds an override. A close sends the pending confirmation before the hang-up, so a callback that closes its call still confirms its message.
Message results no longer allocate in Java, and one pass of `process_io` reports at most 256, because a callback that sent its message again in an ended call never let it return.

| Rejected, on paper | Why |
|---|---|
| Repeat the allocation inside the callback | It stops the call's thread, and so its audio and reports, and a close would wait for the heap. |
| Queue the bytes in the binding | The message would be confirmed before the application has it. |

**Cost.** One more field in `wovenline_options`, and one more copy of each message. Android builds that desugar default methods (below API 24, which is not supported) would look like an override.
A status event that finds the heap full still goes to the uncaught exception handler and not to the listener.

**Tests.** `Java.test_message_waits_while_the_heap_is_full`, `Java.test_listener_without_on_message_refuses_messages`, and `MessageCallbackTest`.
