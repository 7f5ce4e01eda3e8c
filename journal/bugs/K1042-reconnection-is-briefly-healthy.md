# K1042: a TURN client that reconnected was reported as healthy before its audio returned

**Found by** the model-run [rolling restart of four clients](../turn-rolling-restart.md). Firefox and webrtcbin had `no_relay`, then `degraded: false` for 1.3 s, and then `send_loss` for the same outage.

**Cause.** A new instance reported its status, and was listed with it, before it had heard the peer. It also ignored `send_loss` for 1.2 s, which is meant for a call that was ringing.

**Fix.** It reports no health, and is not listed, until the peer's report says that it is heard, or for 1.2 s. It ignores `send_loss` only after a handover, or if the peer knows no other instance.

A first version waited only for a report without `peer_silent`. It left 0.3 s of false health in 5 of 8 reconnections of Firefox and webrtcbin, and the verdict's rule 0.7 s in 2 of 8.
Those came from the session's [opening](K709-healthy-caller-stays-degraded.md), which now waits for the verdict too.

**Test.** `TurnUnsteeredClientTest.ReconnectionIsNotReportedAsHealthy*`, which failed without the fix.

**Cost.** A relay that crashes up to 1.2 s after a client's first packet may not have listed it, so that only the peer has an event.
