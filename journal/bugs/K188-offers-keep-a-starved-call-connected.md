# K188: clock offers alone kept a call without audio `connected`

**Found by** a model-run test of the whole system (`record2/clock_dispute_starves_connected_call.py`).

**Symptom.** After a clock dispute, one direction had no audio for over 20 s, and both callers stayed `connected`.

**Cause.** Only the peer's clock offers could be opened, because they are sealed on the estimate. They ended the silence, and without reports no audio counted as missing.

**Fix.** An offer does not count as an arrival from the peer.

**Test.** Both `callers_disagree_by_*.toml` had `silent_starvation`. The fix of [K189](K189-callers-hold-contradictory-times.md) also ends their outage, so they do not test this fix alone.
`ClockDisputeStatusTest.ClockOffersAloneDoNotKeepACallConnected` does: two false application clocks keep the dispute alive, and it fails without the fix.

**Cost.** None.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- A partition in a clock dispute recovered, and a false clock after a reboot gave no late packet, against 5 before.
