# K882: trials and their backoffs blocked the recovery

Found by `search-faults` (seeds 990007317 and 996001539) and by a model-run sweep of the regression scenarios. All figures are simulated.

| Cause | Effect | Fix |
|---|---|---|
| A trial of another link or of a bypass kept the duplicates, although its pair had no receipt and another pair had one | A gap of 1.4 s | The pair with better evidence takes them. Only a trial of another link to the same relay keeps them. |
| Such a trial succeeded on the evidence of the links, although its relay reported no route | The call moved to a dead end | It needs a receipt then |
| An overdue report failed the running trial, with a backoff of 4 s | The call stayed on a route at the deadline | The trial ends without a backoff |
| Any failed trial gave the carrier a backoff | A caller stayed 1.3 s on a full link between regions, beside a clean one | The backoff does not cover a link to another region |
| A bypass completed on a relay that the peer had in the background, and that shed for it | 0.2 s of audio from a call that was whole | It fails unless the peer lists that relay |
| A caller on a full link to another region dialled other regions only after an interruption | Windows at 50% | It searches when it finds the link full |

**Test.** `CandidatePairTableTest.TrialOfALinkDoesNotDelayTheRecovery` has a gap of 1.2 s without the first change. `FailoverSeedRange` fails on seed 1012 of
`audio_does_not_expire_by_an_inflated_route_estimate` without the fifth. `trickle_of_packets_counts_as_an_interruption` failed its own seed without the fourth, after K881.

**Cost.** One search of 2 s when a link to another region fills.

**What failed.** A redial of a black hole counts as valid until an echo probe is due. Treating it as a black hole from the start changed nothing on 24 runs, and was dropped.
The scenario of 996001539 still breaches on about half of its other seeds.

**A later repair.** The search on a full link also started when the caller's own link was the narrow one. `NarrowLinkMessageTest` then had 27 bad windows against a bound of 16. A caller whose last mile is known to be narrow no longer starts it.
