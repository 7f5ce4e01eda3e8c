# K201: over TLS, audio resumed over 1 s after a total outage had ended

**Found by** a model-run test of the SDK: 1.03 to 1.2 s in 5 of 56 calls.

**Cause.** Dials backed off to 2 s as if the relay had refused them, and the kernel repeats a SYN only after 1 s. The hellos backed off too.

**Fix.** An unanswered SYN costs a relay nothing, so another connection is dialled beside it every 400 ms and a round trip. The primary's hellos over TLS are at most 200 ms apart.

**Test.** `TlsTransportQueueTest.ClientDialsWithoutBackoffWhileItsSynIsUnanswered` counted 1 dial in 5 s before the fix. On real processes with a round trip of 60 ms, after 36 outages of 1 to 9 s,
the longest wait fell from 1,142 to 715 ms.

**Cost.** Up to 2.5 SYNs a second to each unreachable relay.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- After outages of 0.5 to 12 s, audio resumed within 0.6 s.

## Narrow links (open)

`short_outage_over_tls_on_a_narrow_link` has gaps of about 2.4 s after an outage of 0.5 s. [K1062](K1062-copies-collapse-a-narrow-tls-link.md) has the trace and the attempts.
