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

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The rule on bypasses gave gaps of 3 s behind a trunk that really was narrow. A silent call now leaves at once for a
  standby that carries it over a clean link (`ShortCut.DoesNotDelayTheBypassOfATrunkThatIsReallyNarrow`). Lasting
  overloads then rose from 4 to 6 of 24 seeds, against 11 without the rule and 1 on 0.2.0.
- The overload remained in 1 of 3 real runs.
