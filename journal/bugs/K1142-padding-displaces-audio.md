# K1142: under loss on a Chromium client's link, its peer's relay dropped up to 31% of the audio

**Found by** a model-run test of the clients, with default voice calls and 5 to 15% loss on one downlink. Release 0.3.0 has it too.

**Cause.** libwebrtc's bandwidth estimation then pads the audio stream, with up to 3,300 packets a minute. They counted as audio, so the policer dropped padding and Opus alike.

**Fix.** A packet with the padding bit that repeats its stream's timestamp leaves the audio layer at a backlog of 500 ms. A voice call drops it. Once a stream has had padding, `RtpLossMeter` counts no more missed packets than the timestamps allow.

**Test.** `TurnVoiceCallTest.PaddingDisplacesNoAudio*` failed without the fix. The finder's script at 15% loss had dropped audio in 4 of 6 calls, and dropped none in 6 calls with the fix.

**Cost.** The browser counts dropped padding as lost packets. Padding that is dropped just before a pause of DTX can count as missed audio.

**A regression.** A model-run test had 14 to 33 missed packets in the records of lossless calls with 100 audio packets a second. Their RTCP keeps the backlog full, so no padding arrived, and the meter took its sequence numbers for audio.
Two such packets a second now pass in any case. `TurnVoiceCallTest.SparsePaddingPasses*` failed without that. The finder's script then had no missed packet in four records. Its browsers still counted up to 19 lost packets, probably of bursts of padding.
