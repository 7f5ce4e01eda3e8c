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

## Counts

Simulated, before and after K1000 to K1006.

| Faults | Cases | Before | After |
|---|---|---|---|
| Standstills and suspensions of relays and callers: false bounds | 100,000 from seed 2000000 before, and from 8000000 after | 10, of which 4 are of these kinds | 4, all of the first kind |
| False kernels too: false bounds | 4,000 from 300000 | 34 | 16 |
| True clocks: false bounds; cases that end without credit | 4,000 from 300000 | 0; 53 | 0; 61 |

Those are seeds 8021325, 8029379, 8033888 and 8079885, classified by their histories. Two runs of 100,000 before the last changes had 5 and 3. One of those, 6097179, is of the second kind, and the others of the first.

## False kernels

Of the 16 cases, nine were bugs ([K1121](K1121-wide-report-cancels-a-step.md), [K1122](K1122-steps-and-standstills-beside-route-changes.md)). The others are of two kinds, each with a twin whose kernels are true in the end.

| Kind | Its twin | Test |
|---|---|---|
| A route moves as much delay to its other direction as a kernel is false | The route has not changed, and a true kernel has rebooted, or NTP has corrected a standstill | `UndecidableKernelTest`, `FalseStepThatMatchesARouteChange*` |
| The error, or what two faults leave of it, is at most 22 ms, which two kernels' bounds and the jitter hide | True clocks, and a route that has moved that much delay | `StandstillWithinTheResolution*` |

Of 100,000 cases from seed 11000000, 149 are of these kinds, and five are [not](K1124-false-bounds-without-a-proof.md). Without false kernels, 5 of 100,000 from seed 13000000 have a false bound, all of the first kind.
The property test classifies each false bound by the true history, and fails on one of neither kind. That check compares only sizes, with a tolerance, so it can accept a bug in a case that has such a coincidence too.

## Breaches of `search-faults`

No seed delivered a late packet. Those that lose audio on most seeds of their scenario:

| Option and seed | Cause |
|---|---|
| `--clock-faults` 851000192, 882001432 | No synchronized kernel, and a route change that moves delay to the other direction. The proof would need the least delay of both routes, which a standstill makes false. |
| `--clock-faults` 851000138 | Callers stay on a remote relay behind a policer, as in K834 (read from the scenario and its routes) |
| `--unreported-clock-faults` 851000196, 851000286, 87200227 | A reboot with a false kernel, or during a route change, on a round trip over 400 ms (K718) |
| `--unreported-clock-faults` 851000271 | The sender does not find the one pair of relays whose link is 220 ms in place of 380 ms. Not traced further. |

Seeds 851000260, 851000294, 851000398, 87100299 and 87200195 fail on none of 8 or 10 other seeds of their scenarios, and 87200153 on 2 of 10. They were not traced. 87100260 and 882000979 pass.
