# K244: over TLS, video returned slowly after the receiver was paused

**Found by** a model-run test of the clients. After pauses of 6 s and 2 s on a lossless link, 16 calls had video gaps from 3.3 s to
all 15 s that were observed. Over UDP the longest was 63 ms. 0.2.0 has it too.

**Cause.** A log of the relay's link showed it. The silence counts as a collapse of TCP, which sets the capacity to 130 kbit/s as if it had been measured.
The first pulse then waits 0.5 s, and has the least gain. So small a pulse often fails by a few milliseconds of timing, and each failure costs another second.

**Fix.** If nothing has arrived for 0.9 s, the first pulse starts with the first timely feedback and has the highest gain. The former capacity is not restored, since the link may have collapsed after all.

**Tests.** `AccessRateControllerTest.VideoFitsWithinASecondOfAPeersPauseOverTls` reaches 245 of 590 kbit/s without the fix. On real processes, `MiddleboxTest.VideoReturnsSoonAfterATlsReceiverStalls`,
the former expected failure with the same bound, failed 5 of 21 runs without the fix and none of 36 with it. The original 16 calls have no script, and were not repeated.

**Cost.** None measured: simulated outages of 2 s and falls to 150 to 300 kbit/s over TLS have the same audio on 6 seeds each.

**Open.** Video also returns slowly after heavy loss (`video_returns_slowly_after_heavy_loss`), and after a relay's host dies silently. No fix was tried for those.
