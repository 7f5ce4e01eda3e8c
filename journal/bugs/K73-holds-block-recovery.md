# K73: the holds of an ended overload blocked the recovery from a new fault

**Found by** a model-run test of the media path (`media/cut_after_short_pause.py`), and by model-run traces (`traces/failover_to_a_standby_that_has_stalled.toml`).

**Symptom.** A cut 100 ms after a 70 ms pause of a relay took 1.4 s.

**Cause.** Five holds of 1 to 10 s let past congestion veto copies and searches, and nothing checked that it explained the present silence.

**Fix.** One rule ends them all. Congestion lets reports pass, so total silence in either direction is a fault: after 400 ms if every route or relay has stopped
answering, and otherwise after 560 ms. An overload that the primary still reports keeps its veto.

**Tests.** `caller_leaves_a_standby_that_has_stalled_and_has_no_route.toml` (14 of 20 seeds failed before, 0 of 40 after), and the four scenarios
`*_does_not_delay_the_recovery_from_a_cut.toml`. The longest simulated gaps of four seeds, in ms:

| Before the cut | Without the fix | With it |
|---|---|---|
| A stall of one relay | 1,270 | 560 |
| A long queue on the trunk | 2,475 | 670 |
| The trunks shed video | 1,353 | 609 |
| A rise of the access delay | 1,470 | 730 |

**What failed.** A rule on the caller's own silence alone left 1.1 to 1.8 s: the peer's reports reached a standby, so only one caller recovered.
Applied to calls that were already failing, the rule let shed calls search across a full link: `changing_audio_bottleneck` fell from 47.4 to 45.0% of audio, and
`oldest_calls_stay_whole` failed on 1 of 4 seeds. It now applies only in the first second of an interruption (47.1%, and 0 of 4). So a cut just after seconds
of shed audio still took 1.4 and 1.8 s in 2 of 8 runs, against over 1 s in all 8 before.

**A cut just after shed audio.** Both callers had found a common relay, but one sent it no reports, because the overload of 2 s before still counted. A failing call now also ignores
the holds once its routes have stopped answering and it has been silent for 400 ms after the last shedding. `cut_just_after_shed_audio.toml` failed on 12 of 12 seeds before, and
on 4 after. The mean of its longest gaps fell from 2.4 to 0.9 s. Ignoring the limit of a route that has stopped answering took later code from 52 to 36 of 144 seeds. It remains expected to fail.
`changing_audio_bottleneck` went from 47.6 to 46.8% of audio and `cap_lifted_after_overload` from 75.5 to 76.1% (six seeds, with the changes of K89).

**Cost.** None beyond the noise in `access_fall`, `trunk_fall`, `cpu_faults`, `cpu_overload` and 16 overload scenarios, except perhaps `cap_lifted_after_overload`
(75.7 to 74.0% of audio). On real processes, `metastable_collapse.py` recovered to 100% at all three loads.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Read only. Nothing found.
- Cuts and crashes of the primary gave the gaps of the earlier SDKs. The latest change's own case was read only.
