# K206: calls on a nearly full link stay overloaded after a short cut

Partly fixed.

**Found by** a model-run test of the link fixes (`link_fixes2/narrow_trunk_after_cut.py`). Ten calls on 1.125 Mbit/s had all their audio, and 79 to 87% for good after a cut of 0.8 s.

**Cause.** Since K73, total silence lifts the holds of congestion. The callers' copies then meet the returning link, and overload it. The trunks then measure under 300 kbit/s, which permits a bypass,
and a caller that takes it sends across the same link, unshed, for a minute. That explains most lasting overloads. Some last with searches, bypasses and report copies suppressed too, and ec7ab6e has it on some seeds.

**Fix.** While a trunk sheds, copies that the peer has not confirmed end after 600 ms, not 1.5 s. From 1 to 4 s after a total silence, a narrow trunk permits no bypass.
That lowers the seeds that stay under 98% from 28 to 7 of 48 (`ShortCut.ItsBacklogRarelyLeavesANearlyFullLinkOverloaded`), and one real run had 100% from 3 s after the cut.
An early return from the bypass gained nothing.

Simulated before the rule on bypasses, from 6 s after the cut, as means of 12 or 18 seeds:

| Variant | Audio | `ended_trunk_queue_does_not_delay_the_recovery_from_a_cut.toml` |
|---|---|---|
| ec7ab6e | 94% | |
| Before | 80% | Fails on 21 of 24 seeds, but not on its own |
| The fix | 88% | Fails on 17 of 24, but not on its own |
| Also no copies once the primary is confirmed | 93% | Fails on 21 of 24, and on its own |
| That, and no unconfirmed copies at all | 94% | Gaps over 1 s on 4 of 6 seeds |

**Tests.** `unconfirmed_copies_end_early_behind_a_shedding_trunk.toml` exceeded its bound before the fix. `nearly_full_link_stays_overloaded_after_a_cut.toml` is expected to fail.

## Second fix

The bytes on the link were traced by their source, beside the controller's state. That showed five causes. Figures are simulated unless marked.

| Cause | Fix |
|---|---|
| The holds stayed lifted for 1 s after the link had returned, while callers filled it with about 1 Mbit/s. | They apply again once the failed route of the same primary answers and delivers. |
| Beside that traffic, a backoff took 70 to 80% of overflow for random loss, and dropped the capacity. Copies then sent 8 Mbit/s for good, which raised no signal. | Loss over 60% is tested again at 2.5 times the rate of its signal. |
| Or it measured 450 kbit/s. Audio was then shed to that rate, and callers bypassed the trunk, although 850 had arrived meanwhile. | A held capacity rises when 30% more arrives. |
| A lane that was redialled through the full queue took it for its base delay, and its overflow for random loss. | It inherits the base delay, if the address is the same and the round trip confirms the rise. |
| Parity and its small datagrams doubled the audio, and so sustained the loss and the queue. The queue then passed for a longer path. | Audio with over 70% of a bottleneck gets no parity. From 60% on, the path's own added delay ends redundancy like a queue. |

Seeds of 24 that stay under 98%: 6 before, 2 with the second fix alone, and 1 with the first too. Behind 100 ms of queue, the fourth took them from 4 to 2,
and the third to 1. The fifth took 1 Mbit/s behind that queue from 12 of 12 seeds to none.

| Ten calls, seeds under 98% | ec7ab6e | First fix | Second fix |
|---|---|---|---|
| 1.125 Mbit/s, 20 ms | 5 of 96 | 10 of 48 | 0 of 48 |
| 1 Mbit/s, 100 ms | 10 of 12 | 9 of 12 | 0 of 12 |
| 0.95 Mbit/s, 20 ms | 8 of 12 | 11 of 12 | 5 of 48 |

The original case passed in 3 of 3 runs on real processes. The tests are those of `ShortCut`, `CapacityEstimatorTest` and `DeliverySamplerTest`.

**What failed.** Keeping the bottleneck whenever a test had exceeded the known capacity added nothing to the second test.

**What remains.** At 0.95 Mbit/s, of which the calls take 0.84, some calls are shed for 1 to 3 s after the cut. On 3 of 48 seeds audio then stays under 80%.
The expected failure now has that capacity.

## Cost

A path with over 60% of random loss can get one more backoff. After a cut that ends on a longer path, a backoff must rule out a queue.
Of 32 lossy, nearly full links, those with 110 ms of delay changed: most gained, by up to 10 points. Fifty calls behind a policer of 6.25 Mbit/s with 10% loss
fell from 96.5 to 94.7% (8 seeds). The cost of the first fix was not measured, apart from the gaps that its tester found.

## Repair of the second fix

A model-run test on real processes found two regressions (`link_fixes3/compare_builds.py`). The figures here are simulated.

| Case | Before the second fix | With it | Repaired |
|---|---|---|---|
| A cut that ends on a longer, lossy path | 98.1% | 95.5% | 98.5% |
| Three calls at 80% of random loss | 97.5% | 96.1% | 97.9% |

The inherited base delay and the rule on the path's own delay caused the first, and are removed with their test. Without parity, the queue drains anyway.
The second test now follows only a verdict that discards a known capacity. Lasting overloads are then 1 of 48 seeds at 1.125 Mbit/s, and 1 of 24 at 1 Mbit/s behind 100 ms.

The remaining ones at 0.95 Mbit/s are callers that bypass the trunk. Refusing that by the offered audio of a shared bottleneck took them from 4 to 1 of 72 seeds.
It was not kept: by reading, it would starve calls behind several trunks that really are narrow.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The rule on bypasses gave gaps of 3 s behind a trunk that really was narrow. A silent call now leaves at once for a
  standby that carries it over a clean link (`ShortCut.DoesNotDelayTheBypassOfATrunkThatIsReallyNarrow`). Lasting
  overloads then rose from 4 to 6 of 24 seeds, against 11 without the rule and 1 on 0.2.0.
- The overload remained in 1 of 3 real runs.
- A cut that ended on a longer path left audio under 98% in 9 of 20 real runs, against 1, and 80% loss was probably
  worse. The rules behind both were then removed or limited.
- After the repair, the two cases have 98.5 and 99.3% of audio, against 97.1 and 97.7% before the fix. Both builds had
  one gap over 3 s.

`CapacityEstimatorTest.SevereRandomLossWithoutAKnownBottleneckIsTestedOnce` fails without that repair. The longer path has no test: five simulated cuts, on 8 seeds each, had no less audio with the repair reverted.

## Measured again

On 40 simulated seeds of the 0.95 Mbit/s link, none stays overloaded, with or without [the rule against bypasses](K1086-lane-backlog-makes-old-calls-late.md#two-repairs-before-it-landed).
The 2 s from 0.2 s after the cut have 77 to 90% of their audio. `AudioFilledTrunk.AudioIsWholeSoonAfterAShortCut` is the expected failure.
