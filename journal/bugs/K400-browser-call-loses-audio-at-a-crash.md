# K400, open: a browser's call occasionally loses 350 ms of audio when its relay crashes

`BrowserCallTest` kills the sender's relay about 3 s into a call through two gateways and 15% of trunk loss. It allows 8 lost audio packets, and usually
sees 0 or 1. One run of CI on 6bae6134 lost 16.

| Real processes, 12 calls at a time | Failures | Packets lost in the failure |
|---|---|---|
| c5c93c5e | 1 of 12 | 17 |
| 6bae6134 | 1 of 12 | 19 |

cb43185 was not measured. A simulated video call in that mesh keeps 99.4% of its audio on each of 1,500 seeds, so the cause needs real timing or a browser's traffic.

In both failures of 6bae6134, the sender's target falls for 100 ms and returns 500 ms after the crash. In quiet passing runs it returns within 30 ms. The suspect is
`kOverloadTimeoutExtension`, after a relay that stalled while the browsers started has announced overload, as in [K500](../independent-check.md). `kEncoderResponseTime`
has the same value, so this is unconfirmed. Log `relay_overloaded` at the crash first.
