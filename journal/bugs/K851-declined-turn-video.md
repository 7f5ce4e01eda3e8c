# K851: a TURN peer's video ignored `wovenline_set_layer_subscribed`

A model's reading of the SDK found that `ProxyCaller` did not use the report's `declined_layer_mask`, and a simulation confirmed it. The relay now drops a TURN client's video RTP while the peer has declined video0, without counting it as sent.
The receiving WebRTC stack asks for a key frame when video resumes. Test: `TurnCall.VideoThatAnSdkHasDeclinedIsNotSent`.

No independent test of this fix has been made.
