# K1023: a call without audio was `degraded` when its peer resumed

**Found by** a model-run check of a recorded mesh, on real processes: `degraded` with `send_loss` for 230 ms in a call with only video, after the peer's suspension of 12 s.

**Cause.** The first reports after a silence still say `unreachable`. They were read as `degraded`, because the peer has missed the audio of that time, even if there was none.

**Fix.** A caller that has offered no audio for 6 s stays `unreachable` until the peer hears it.

**Cost.** None measured.

**Test.** `ResumedPeerTest.DoesNotDegradeACallWithoutAudio`, which failed without the fix.
