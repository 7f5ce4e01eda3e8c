# K966: voice calls over TURN dropped RTCP, and recorded it as lost video

**Found by** a model-run test of TURN, as a lead: 3 to 43 packets a call.

**Cause.** A trace of Firefox showed ten packets of transport feedback in each call's first 700 ms. ICE checks and the handshake had filled the 200 ms of the audio layer that RTCP may use, and the overflow went to a video layer with no rate.

**Fix.** Without an admitted video rate, RTCP may use 550 ms of the second that the policer tolerates.

**Test.** `TurnVoiceCallTest`, which failed without the fix. **Cost:** none measured. The gateway keeps 200 ms, because the SDK's policer has a smaller burst.
