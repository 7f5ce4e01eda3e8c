# K857: after the crash of Firefox's relay, its peer heard nothing while both statuses were healthy

A model-run test killed the primary of a Firefox answerer, and made no ICE restart. In 4 of 6 calls Firefox checked a pair of the standby, while its media stayed on the dead pair. The standby took the checks for the client's return, and the peer took the
missing audio for a mute.

A client without libwebrtc now keeps `no_relay` at the standby until it sends data there or restarts ICE. Refusing its checks was rejected, because a client that does change pairs needs the responses.
Test: `TurnUnsteeredClientTest.OnlyAnIceRestartOrDataEndsTheDegradationAfterACrash`.

No independent test of this fix has been made.
