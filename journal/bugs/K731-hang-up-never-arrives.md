# K731: a hang-up never arrived

**Found by** a model-run test of the SDK on real processes. The peer kept `peer_silent`, and counted an outage, in 8 of 8 calls of each kind.

| How it showed | Cause | Fix |
|---|---|---|
| A close before any relay had answered, as when a callee declines | The closer dialled only after a confirmed primary. | It dials in any case, unless the relays have refused the ticket. Its first heartbeat says that it is closed, so it replaces no running instance. While an older instance is attached but silent, the relay neither publishes nor confirms the hang-up, so it is repeated until that one answers or times out. |
| A close after the application had removed its last network | No socket was left. | The sockets of the last network are retained, and the hang-up uses them when the address returns. |

The first fix published that hang-up at once, for the running instance to withdraw. A model-run test of the fix then ended 6 of 6 live calls whose device had an outage of 1.8 s.

A new network without `bind_ip` would also cover an address that never returns. It was rejected, because it sends outside the network that the application chose, and passes `configure_socket` an address that it does not expect.

**Cost.** The close of a call that never reached a relay now keeps a thread for up to an hour, and delays `exit` by up to 2 s, like any other unconfirmed hang-up.
Just after a crash of its predecessor, such a hang-up takes up to 15 s. Relays of 0.3.0 discard it in that time.

**Tests.** `HangUpTest.IsSentByAnInstanceThatNoRelayHasAnswered`, `HangUpTest.EndsTheRingingIfTheCalleeDeclinesOffline` and `MiddleboxTest.HangUpTakesTheLastNetworkAfterItsRemoval`.
