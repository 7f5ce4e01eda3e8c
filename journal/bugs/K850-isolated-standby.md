# K850: an isolated standby took over a healthy TURN call

A model-run test cut off the host of a Chromium client's idle standby for 6 s. The browsers lost no packet, but the client stayed `no_route` in the event stream, and its record had a gap of 1.9 s.

The standby could not tell the failure of its sibling from its own isolation. Its new instance heard no peer, and reported that. It now takes over on a packet that the peer's relay has redirected to it, or else only while it
reaches a relay of the peer, and has done so for 3 s. If the peer shares the sibling there is no such evidence, so it takes over as before. An instance whose offer the client does not answer reports no degradation, and ends as `moved` after 3 s.

Test: `TurnFailoverTest.IsolatedStandbyDoesNotTakeOver`. If the relays of both participants fail at once and are different ones, the takeover starts 500 ms later than before.

No independent test of this fix has been made.
