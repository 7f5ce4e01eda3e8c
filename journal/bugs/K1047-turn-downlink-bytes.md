# K1047: every session of a TURN participant had `downlink_bytes: 0`

**Found by** a model-run test of the operator's tools.

**Cause.** The figure was the sum of the session's links, and a TURN client's link is local and sends nothing.

**Fix.** The session adds what it hands to the client's socket. A message over TCP or TLS counts with the headers of UDP.

**Test.** `TurnFailoverTest.RecordHasTheIpBytesToTheClient`, which failed without the fix. The finder's script passes on real processes.

**Cost.** One addition for each message.
