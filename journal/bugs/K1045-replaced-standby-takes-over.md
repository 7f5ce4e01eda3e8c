# K1045: a standby that a later credential had replaced took over beside the new one

**Found by** the model-run [rolling restart](../turn-rolling-restart.md) with crashes and Chromium in one region. A call that had failed over in 0.6 s lost another 2 s of audio.

**Cause.** An ICE restart during a relay's downtime had named a standby in another region, and the next one the original again. That standby kept its session and the peer's old check. At the next crash its instance was the newest, so the peer sent to it.

**Fix.** From 5 s after the replacement, the serving relay's notices tell the former standby that it is replaced, as those of [K961](K961-ice-restart-to-other-relays.md) do. It then ends its session.

**Test.** `TurnFailoverTest.ReplacedStandbyDoesNotTakeOver`, which failed without the fix.

**Cost.** A client that allocates with the new credential and never completes its restart has no standby after those 5 s.
