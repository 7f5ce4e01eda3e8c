# K92: at 15% loss, a browser's RTCP pushed out its audio

**Found by** a model-run test of the clients (`clients/webrtc_feedback_displaces_audio.py`).

**Symptom.** With detailed video, 17 and 18 of 20 windows had under 98% of their audio.

**Cause.** The mesh repairs out of order, so a browser sends about 65 NACKs a second. The gateway put all RTCP in the audio layer, whose policer tolerates 125 packets a second at any admitted rate.

**Fix.** RTCP travels as audio only while that layer stays under 110 packets a second, and otherwise as `video0`. A fixed budget for RTCP would be too large beside 10 ms frames, or too small beside 20 ms ones.

**Test.** `WebRtcBundle.RtcpUsesOnlyThePacketRateThatAudioLeaves`, against the real policer.

**Cost.** The excess RTCP is lost if `video0` is shed or not admitted.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Sent 100 RTCP packets a second beside audio and video through two gateways, over UDP and TLS. Every packet arrived.
