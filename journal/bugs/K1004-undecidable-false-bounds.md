# K1004: the false bounds that no protocol can avoid

Open, and undecidable. **Found by** `RandomClockFaultTest`. In each pair, all messages leave and arrive at the same readings of all clocks, so the receiver decides alike. A call with true clocks is in time in the first, and late in the second.

| True clocks | A fault | Test of tests/clock/undecidable_test.cc |
|---|---|---|
| A route moves delay to the other direction, and returns | It does not return, and a relay stands still for as long | `StandstillThatUndoesARouteChange*` |
| Queues of 150 ms stand in both directions across a suspension | It is undercounted by 140 ms, and as much of the queue changes its direction | `QueueThatMovesByTheError*` |
| 140 ms of a downlink's queue drain | The receiver stands still for 140 ms | `ReceiverStandstillBehindAQueue*` |
| A trunk becomes 200 ms faster toward a relay, and a call starts before its next exchange | That relay stands still for 200 ms | `CallThatStartsBeforeATrunksNextExchange*` |

The safe decision would cost, in this order: an hour of credit after every route that returns, each standing queue twice after every suspension, all audio near the deadline whenever a queue drains, and a round trip of every trunk before each new call.
The property test has allowances for the last two, which end with the next exchange. `UndecidableSeedsHaveAFalseBound*` has a seed of each of the first two.

The converse costs audio: a route change that keeps the round trip has the timestamps of a standstill, and is covered (`RouteChangeThatKeepsTheRoundTrip*`; [K718](K718-true-clocks-lose-credit-after-a-reboot.md)).
