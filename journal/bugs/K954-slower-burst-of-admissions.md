# K954: a burst of admissions was a third slower than on 0.3.0

**Found by** the benchmark of the fixes' cost: three alternating runs of `bench/admission/run.sh build --nodes 3 --sustained_seconds 4 --event_seconds 0` on an idle 32-core EPYC VM. No request failed.

**Cause.** `perf` put 31% of the nodes' samples in `CallHistoryTable::add_report`, which holds the service's lock. To find deleted calls that a relay still lists (K706), it searched an ordered table of all histories for each listed call.
It does that for relays of 0.3.0, which the benchmark imitates, and for all relays during 30 s after they have been without a leader.

**Fix.** A sharded hash set has the IDs of the deleted calls. `HeldCalls` compares its sorted lists in one pass.

| Median and range | 219f7c06 | Before, at 6dbd542c | 219f7c06 | After, at e4054679 |
|---|---|---|---|---|
| Admissions a second, of 55,000 offered | 54,941 (47,487 to 54,944) | 35,912 (29,064 to 36,457) | 54,886 (37,439 to 54,936) | 50,828 (48,441 to 52,529) |
| Their median latency, ms | 15 (11 to 181) | 2,477 (1,373 to 2,644) | 41 (21 to 1,284) | 215 (191 to 258) |

The run of 37,439 waited for its virtual CPUs twelve times as long as the next worst of that build.

**Test.** None: the change has no effect but time, and CI has no timed tests. The benchmark shows it.

**What remains, as the cost of the round's fixes.** About 7% of the burst's rate, so one run of three missed 50,000. `HeldCalls` had 6% of the samples, and was not profiled again.

The [last measurement](../checks-after-0.3.0.md#what-the-fixes-cost-together), after further fixes of the control nodes, had 14%, and all three runs under 50,000. That rise was not traced.
