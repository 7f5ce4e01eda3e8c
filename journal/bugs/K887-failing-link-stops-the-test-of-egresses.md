# K887: while its link failed, a caller tested no other egress

Found by `search-faults` (seed 77002779, K89), and traced by a model. All figures are simulated.

**How it showed.** `black_holes_behind_access_queues` had gaps of 1.1 s when the relays of both callers failed together.

**Cause.** The recovery of a link replaced the whole plan. So audio went through the new ingress to the peer's failed egress alone, until the peer's report arrived.

**Fix.** Duplicates that test another egress continue while the link is replaced, if the network has spare rate.

**Test.** `FailoverSeedRange` with that scenario, which was an expected failure. Seed 4018 fails without the fix. Of 64 new seeds, 8 fail without it and 1 with it.

**Cost.** Not measured. A caller with spare rate sends its audio twice for the rest of that recovery.

`region_crash_with_a_narrow_link_from_the_nearest_standby` is a regression test too. It failed 1 of 12 seeds before [K882](K882-trials-block-the-recovery.md) and its neighbours, and none of 38 after them.

## A cut just after shed audio

Two more causes showed in `cut_just_after_shed_audio`, which **stays an expected failure**: 4 of 40 seeds fail, against 5.

- The loss of an idle link decays over seconds, and forbade probes of a pair that was delivering the peer's audio. That audio now outweighs the estimate, which cured the traced flow.
- A call whose audio a working route sheds no longer probes for a bypass, with which it took the capacity of an older call.

On 60 seeds, 8 failed before [K1087's changes](K1086-lane-backlog-makes-old-calls-late.md) and 5 after, with the same mean gap. Seeds 1 to 3 no longer fail, so the expected failure starts at seed 21.
Some other seeds, such as 15, exceed its bound of 1.82 s: the longest gaps of a whole run were 2.5 and 3.0 s.
