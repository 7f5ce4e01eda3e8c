# K97: a caller left working TLS for throttled UDP

**Found by** a model-run test of the clients (`clients/throttled_udp_replaces_tls.py`): 18 to 92% of audio behind a limit of 10 datagrams a second.

**Cause.** One answered hello replaced a healthy link over TLS, and the same happened 2 s after each return to TLS.

**Fix.** `UdpTrial` follows the first answer with 20 hellos at the rate of audio, while the call stays on TLS. A throttle with a deep bucket passes that trial. So heavy
loss afterwards leads back to TLS, and a quick return suspends the trials for a growing time.

**Tests.** `RelayDialTest.TlsCallerReturnsOnlyToUdp...` and `CallerReturnsToTlsWhenUdpIsThrottled...` failed before the fix. The original case has 100% of its audio.

**Cost.** A return to UDP takes 0.4 s longer and up to 20 more hellos for each relay. On a lossy link on which TLS works, it may take a minute.

**Limit.** A call that has never used TLS leaves throttled UDP only after 300 ms of unbroken suspicion, as before.

## Test of the fix

A model-run test found a regression (`media_fixes/two_udp_outages_keep_call_on_tls.py`). Two short outages of UDP suspended the trials, and at 15% loss afterwards the
calls had 72 to 92% of their audio. A return now suspends them only if UDP still passed some datagrams, or if it is the third quick one. Any backoff ends when TLS degrades
the call. `UdpTrialTest` covers both, and that case and the original one pass.

A second regression (`media_fixes/heavy_loss_moves_call_to_tls.py`): 55% of real loss counted as a throttle, and moved calls to TLS. Such an attempt now succeeds only if its handshakes
need no retransmission. Some calls still fell back after 300 ms of silence, so a suspension also ends once
retransmissions have shown in the round trip over TLS for a second. That case then has 100%. Ending it at the first retransmission sent calls back to throttled UDP at 2% loss
(`late_fixes/light_loss_returns_call_to_throttled_udp.py`, worst flow 78%). That case now passes, with 97.7 to 100%: each trial that a deep bucket passes still costs some audio.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Found two regressions. Two short UDP outages kept a call on TLS, with 72 to 92% of its audio at 15% loss; that case
  passes after its fix. After one outage, 5 s of heavy loss moved the call to TLS, and left as little as 78%.
- The original case and two short UDP outages passed before the last repair. Light loss sent calls back to throttled UDP
  3 to 6 times in 43 s. After that repair, 4 of 12 calls behind a throttle with a deep bucket still fall under 98% at 2%
  loss, the worst flow to 81%, and some have 96% without loss. After heavy loss, one call of 24 had 97.4%.
- Calls still return to throttled UDP without any random loss, up to 7 times in 42 s, and the worst flow had 61%. The
  suspension is per relay, and by reading, jitter counts as TCP loss. The release is worse on average.
- Under throttles, jitter, cuts and handovers, calls left throttled UDP once and stayed off it. A handover off such a
  network cost 0.85 s, against 0.6 s before.

## The repeated returns

**Cause.** Traces confirmed both suspicions, and showed two more causes. Standbys stayed on throttled UDP, which their few heartbeats pass, and the call returned to them. And
a link counts no loss while it is suspect, so its estimate read 0% while the throttle dropped three quarters of the audio.

**Fix.** `UdpThrottleDetector` holds one state for the call. A suspension moves all links to TLS, forbids a return to a relay over UDP, and lasts 16 minutes. Jitter with which the call
was whole does not end it, and a degraded call ends it with backoff. Three suspicions in a second are a sign of a throttle, and count at once in the first 15 s on UDP.

**Tests.** `ThrottledUdpTest.CallLeavesWorkingTlsAtMostOnce`, and `UdpThrottleDetectorTest`, which takes over the cases of `UdpTrialTest`. On real processes, six calls each:

| Case | Worst flow before | After | Moves to UDP in 43 s |
|---|---|---|---|
| `last_fixes/jitter_returns_call_to_throttled_udp.py` | 70.7% | 100% | 1 |
| The same with `--no-jitter` | 60.6% | 100% | 1 |
| `late_fixes/light_loss_returns_call_to_throttled_udp.py` | 81% | 100% | 1 |

The original case and the two in `media_fixes` have 100%.

**What failed.** Retrying after a minute: even with the early sign, each try lost 10 to 25 packets. Counting repeated suspicion whenever the call was degraded moved one call of eight to TLS
at 15% loss after a burst of 55%, with 75% of its audio, because the status outlasts the burst. The call must now be interrupted, or degraded for 16 s.

**Cost.** A call that has met a throttle stays on TLS for up to 16 minutes after the throttle ends.

**Not fixed.** No trial of bounded length finds a bucket of any depth, so the first move still costs up to 0.5 s of audio. A throttle that silences a link for 300 ms looks like an outage, and
gets three tries. `RelayDialTest.FirstMoveToThrottledUdpKeeps98PercentOfAudio` is expected to fail. Only a link that uses both transports at once would avoid that.

**Budget.** A bucket that is deeper than the trial looks like a free link until it is empty, and the first sign of that arrives a round trip later. A TLS connection that stayed open
could still repeat the missed audio within the deadline, so the limit is not physical. That was not built.
