# K1030: `no_relay` while a standby answered

**Found by** a model-run check of a recorded mesh, on real processes: `degraded` with `no_relay` for 120 ms, in a caller that restarted while its assigned relay was stopping, and heard its peer through a standby.

**Cause.** The reason was `no_relay` whenever the selected relay had no link yet.

**Fix.** It is so only if no relay is healthy.

**Cost.** None measured.

**Test.** `RestartStatusTest.ReasonIsNotNoRelayWhileOnlyAStandbyAnswers`, which failed without the fix.
