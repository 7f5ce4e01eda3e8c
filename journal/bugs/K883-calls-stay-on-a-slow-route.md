# K883: calls stayed on a route at or beyond the deadline

Found by `search-faults` (K89) and by a model-run sweep of the regression scenarios. All figures are simulated.

**How it showed.** Gaps of 1 to 4 s when a trunk's delay stepped up or its queue grew, although both callers were attached to one relay.

## Causes and fixes

| Cause | Fix |
|---|---|
| A trunk takes a longer delay for congestion. The reduced scope then probed one of a dozen pairs each second, and a shedding trunk allowed no probe at all. | While no pair delivers, each report also probes a pair that is likely to work. Behind a congested trunk, that needs evidence that the pair avoids the congestion. |
| A route counted as good up to the deadline, and its relay allows a bypass only of very narrow trunks. | A route whose last three receipts are above 300 ms, and 100 ms above its lowest, starts a trial of a relay that both callers reach. |
| A valid pair at 396 ms was preferred to one at 155 ms, whose link crosses between the regions. | Pairs near the deadline come last, and a pair that restores the slack is selected once it has delivered audio. |
| A relay withdraws a suspect route about a second later, and audio was lost until the caller heard of that. | During a recovery, a valid pair of another relay gets duplicates while the route is suspect. |

| Scenario | Failing seeds before | After |
|---|---|---|
| `callers_leave_a_route_at_the_deadline_for_a_shared_relay` | 5 of 12, gaps of up to 3 s | 1 of 24, with 1.02 s |
| `gap_with_overlapping_faults` | 7 of 12, gaps of up to 3 s | 4 of 24, without a gap; still an expected failure |
| `caller_leaves_a_late_route_for_a_remote_relay` | 1 of 12, with 4 s | 0 of 24 |
| `caller_leaves_a_remote_relay_that_loses_its_route` | 1 of 12 | 0 of 12 |

**Test.** `FailoverSeedRange`. The first scenario was allowed 5 failing seeds of 12, and now none.

**Cost.** Up to four more copies of a report each second during an interruption.

## What failed

Both show in `nearly_full_link_recovers_after_a_cut`, which fails 1 of 100 seeds without and with the fix.

- Probing every likely pair: 10 of 100. An idle link passes a policer, and the duplicates that followed kept it overloaded.
- Judging a route by its last receipt: 4 of 40, since one retransmission started a bypass.
- Selecting the faster pair at once, even if the peer had withdrawn its relay, gave gaps of 0.6 s in `RepeatedCutsBehindAPolicerShedNoAudio`. That relay sheds the report that announces the selection.
  Such a pair is no longer selected while the route has a receipt. The longest gap of 16 seeds is 420 ms, against 620 before all these changes.
