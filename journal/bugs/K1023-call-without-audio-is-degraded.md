# K1023: a call without audio was `degraded` when its peer resumed

**Found by** a model-run check of a recorded mesh, on real processes: `degraded` with `send_loss` for 230 ms in a call with only video, after the peer's suspension of 12 s.

**Cause.** The first reports after a silence still say `unreachable`. They were read as `degraded`, because the peer has missed the audio of that time, even if there was none.

**Fix.** The caller stays `unreachable` until the peer hears it, and is `degraded` only by the peer's verdict.

**What failed.** The first version did so only for a muted caller. The same check then found `degraded` for 50 and 234 ms in callers that had been suspended themselves, and resumed with audio.

**Cost.** After an outage, `degraded` can follow `unreachable` a round trip later.

**Tests.** `ResumedPeerTest.DoesNotDegradeACallWithoutAudio` and `ResumedCallerTest`, which failed without the fix.
