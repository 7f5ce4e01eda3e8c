# K739: aiortc calls ended after 300 s, and an idle libnice client got no packets

A model-run test of the TURN front with unmodified clients found both, without any fault.

**aiortc.** aioice 0.8.0 sends no CreatePermission, and repeats its ChannelBind after 500 s. The relay gave the permission the 300 s of RFC 8656, and then dropped both directions. The same peers kept their call on coturn.
A ChannelBind now gives its permission the channel's 600 s. That opens nothing, because only the other participant can send to an allocation. Test: `TurnRequestTest.ChannelKeepsItsPermissionForItsOwnLifetime`.
The older test of a permission's expiry had relied on a channel's permission, and now uses a plain one.

**libnice.** The session took 6.5 s of silence for an outage and 10 s for a lost client, which assumed consent checks. libnice by default sends only a keepalive, every 25 s. So a client with only a data channel had `no_relay` in each idle
period, and got nothing for 15 s of it. The short times now apply to a client that uses libwebrtc, or whose last payloads included RTP, RTCP or checks at the interval of consent. Any other ICE client has `no_relay` after 30 s, and is lost after
60 s, so one lost keepalive costs it no packet. Test: `TurnIdleClientTest`.

**Cost.** An outage of a client with only a data channel and without consent checks is reported after 30 s in place of 6.5 s. Nothing tells it from idleness any sooner.

A model-run test of the fix held an aiortc call for 9 minutes, and did not try an idle libnice client.
