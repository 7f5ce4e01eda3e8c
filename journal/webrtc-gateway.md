# A browser behind the gateway

Chromium failed ICE, because the gateway answered from another port than the one that it received on. `--webrtc` uses one socket.

Terminating ICE and DTLS in the gateway would let it see RTCP and simulcast layers, but it would hold the media keys and need a WebRTC
stack. It reads only the first two bytes instead (RFC 7983 and RFC 5761), and the browsers talk to each other.

Chromium checks the gateway from one port per local interface. Following the newest source would send replies to the wrong one, and let any
local process take the call over. So the first STUN source stays the endpoint until it has been silent for 3 s, and the other checks fail.

On real processes, through 15% loss and the crash of a primary relay, two headless browsers received 50.0 and 50.1 audio packets a second
with none lost, and decoded 19.8 and 19.5 of 20 frames a second (one run of `tests/webrtc`).
