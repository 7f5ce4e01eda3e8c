# K744: DTMF travelled as video, and retransmissions and data channels as audio

A model-run test with Chromium and Firefox found three symptoms. A voice call policed all DTMF, whose payload types 126 and 101 were not in the default list. Chromium's H.264 retransmissions have the type 109, which is
Firefox's Opus, so they overfilled the audio layer under loss. And the gateway gave its classifier no audio rate, so a data channel displaced audio.

No list fits all clients, because types are negotiated. `RtpStreamTable` now classifies streams, for the TURN front and the gateway.

| Option | Result |
|---|---|
| All RTP is audio in a call without video | Rejected: a client that sends video anyway would starve its own audio. It leaves video calls as they were. |
| Measure the clock rate against arrival times | Rejected: a backlog or a TCP stall makes audio look like 90 kHz, and a voice call would then drop it. |
| **The steps of the timestamps, and the SSRC** | Five equal steps of an audio frame prove audio. Steps of whole milliseconds at 90 kHz prove video. The list decides until then, unless another source is proven to be the audio. Small packets with the audio's SSRC are audio. |

A first version took the steps of 60 and 120 ms frames for proof too. A model-run test of the fix showed that Chromium's video has them at 32 and 64 ms, so no multiple of 90 proves audio.

An unlisted stream becomes audio only while no other source is, so a backend can still keep a second track off the audio layer. aiortc works with the default list, less its first five packets in a voice call.
The gateway passes the SDK's audio target as the rate.

Tests: `RtpStreamTableTest` and `WebRtcBundle.DataChannelUsesOnlyTheByteRateThatAudioLeaves`. The cost is a search of at most 16 streams for each RTP packet, which was not measured.
