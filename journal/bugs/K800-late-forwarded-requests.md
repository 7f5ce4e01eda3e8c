# K800: requests that a follower had answered with 503 undid later changes

**Found by** a model-run test of the operator's tools. A follower was cut off for 20 s. When the partition ended, the leader executed a drain, a `PATCH` and a `PUT` that had failed over 10 s before.
They undid an acknowledged `undrain`, `PATCH` and `DELETE` (3 of 3 runs).

**Cause.** At its timeout the follower closed the connection in the orderly way, so its kernel went on retransmitting the request. A forwarded request had no deadline.

**Fix.** Every HTTP client connection closes with a reset, which discards what is unsent, also when its process dies. That does not cover a proxy or a stalled receiver, so a forwarded group also has a deadline
on the leader's own monotonic clock. The follower derives it from the time in the leader's last response, which errs early. A group with no valid deadline gets 421 and the time, and a follower that still waits sends it again.
Nodes of 0.3.0 send and check no deadline. Rejected: the follower's ledger sequence as the fence, because a follower with a slow disk could then forward nothing.
A paused node had the same fault with the requests in its own sockets. It now refuses a change whose last byte the kernel received over 3 s before (`TCP_INFO`).
A later model-run test saw 10 of 10 deleted calls return on a paused follower, because the client's `close_notify` counted as that last byte. So a change whose client has closed the connection is refused after 20 ms.

**Tests.** `ConnectivityTest.ChangeWhoseClientGaveUpDuringAShortPauseIsNotExecuted`, which failed without that part, `ConnectivityTest.ChangeThatWaitedForAPausedNodeIsRefused`, `ConnectivityTest.RequestThatAFollowerHasGivenUpIsNotExecutedAfterItsPartition`, `Http.ClientResetsTheConnectionOfARequestThatTimesOut` and `ForwardDeadlineTest`.

**Cost.** A follower's first group to a new leader takes one more round trip and 20 ms. Each request takes one more system call.

**What remains.** A backend's own request can be delayed on its way to a node, and the API has no conditional writes. The manual tells backends to reset such connections.

**Its tester** saw none of 1,383 refused and then deleted calls return, under eight kinds of pauses, cuts and stops. Its lead was the paused node, whose fix came afterwards.

`ConnectivityTest.ChangeThatWaitedForAPausedNodeIsRefused` failed once in CI: the `DELETE` got 503 and was executed. The test sent it right after `kill`, which returns before a process has stopped, so the node could forward it before the pause. The test now waits for the stop.
