# K1053: a cut of a TURN client on hold gave its record an audio gap

**Found by** a model-run test of the clients: 1.6 to 3.8 s in 7 of 7 calls.

**Cause.** Any unconfirmed packet of the audio layer made the time since the last contact a gap, and STUN and RTCP have that layer.

**Fix.** Only RTP audio does.

**Test.** `TurnAccessCutTest.CutDuringAHoldIsNoAudioGap` had a gap of 1,577 ms without the fix.

**Cost.** None.
