# K821: a standing queue silenced a downlink whose audio was provable

**Found by** a model-run test of the clock fixes, also on 0.3.0. Behind a queue of 150 ms each way, audio was 210 ms old. The caller got all of it for 10 to 20 s, and then none (3 of 3 real calls). With 100 ms it kept all.

**Cause.** Relays and senders took an access link's base round trip as the part of the deadline that the link and its proof cost. That round trip follows a standing queue after 10 to 20 s, and then has the queues of both directions.
The proof keeps the bounds from before the queue, so it charges only the queue that the packet crosses. The egress dropped as late what the receiver would have delivered. The peer's `delay_ahead` and the sender's own time for repair had the same error.

**Fix.** `AccessCostEstimator` takes each direction's cost from the last six exchanges and the link's bounds, if the opposite direction has a queue of over 25 ms, which is a relay's tolerance for expiry. A link that opens behind the queue has no earlier bounds, so the downlink's cost
also excludes what the receiver's retained bound gains on that relay's packets. The heartbeat carries the result as `max_downlink_cost`.

The existing `clock_savings` was not used for it. The relay subtracts that from its own base round trip, which follows the queue up to 10 s before or after the caller's.

**Tests.** The expected failure is now the regression scenario `standing_queue_does_not_silence_a_downlink`. `StandingAccessQueue` adds a longer queue, and the loss of all measured relays. Its scenarios, simulated on three seeds each:

| Delay of the link | Relays | Audio before | Now |
|---|---|---|---|
| 170 ms | Stay | 78.8% | 100% |
| 270 ms | Stay | 78.9% | 100% |
| 170 ms | Crash | 67.2% | 98.9% |
| 270 ms | Crash | 66.1% | 98.6% |

`long_downloads_outlast_the_clock_samples` has 97.7% of its audio in place of 97.0% (3 seeds). `shared_clock_step_behind_standing_queues` has 99.2% before and after (20 seeds).

**Cost.** Up to 5 bytes in a heartbeat behind a queue. The fix needs both the new SDK and a new relay.
