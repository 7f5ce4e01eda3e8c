# K1043: a new connection at another relay gave a false outage of 20 s

**Found by** the model-run [rolling restart of four clients](../turn-rolling-restart.md), with crashes. webrtcbin's record had 1,059 missed packets and a gap of 20 s, where the capture had 2.3 s.

**Cause.** The old connection had a credential from a time at which the usual primary was down. The new one named that relay again, with the serving one as its standby, so it had no `former_relay`. webrtcbin neither allocates at a standby nor
releases its old allocation. The old session therefore kept its old sibling, ignored the new relay's notices, and counted an outage until its timeout.

**Fix.** A session whose client has been silent for 300 ms takes any relay that tells it of a newer instance for its sibling.

**Test.** `TurnUnsteeredClientTest.NewConnectionAtARelayThatTheOldCredentialLacksIsAMove` had a gap of 9.5 s without the fix.

**Cost.** None was seen.
