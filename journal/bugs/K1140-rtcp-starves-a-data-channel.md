# K1140: a voice call's data channel carried nothing beside 100 audio packets a second

**Found by** a model-run test of the clients, with Chromium and `a=ptime:10` or two audio tracks: 0 of 30 messages arrived. Release 0.3.0 delivered all.

**Cause.** [K966](K966-voice-calls-drop-rtcp.md) let the RTCP of a voice call fill the audio layer's backlog to 550 ms. DTLS needs it under 400 ms, and a voice call has no other layer.

**Fix.** In a voice call, DTLS may also use 8% of the layer's time above that backlog. A higher threshold for DTLS was rejected on paper: a busy data channel would then starve RTCP.

**Tests.** `TurnVoiceCallTest.RtcpDisplacesNoLightDataChannel*` failed without the fix, and `BusyDataChannelDisplacesNoRtcp` guards the other side. With the fix, the finder's script delivered 30 of 30 in both cases.

**Cost.** Such a call loses as much more RTCP. It loses some anyway, since audio leaves 10 packets a second.
