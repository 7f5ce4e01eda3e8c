# K189: callers kept contradictory mesh times, and got no audio

**Found by** a model-run test of the whole system (`record2/clock_dispute_stops_audio.py`).

**Symptom.** One region's time source was 37 s ahead. After a restart or a partition there, 12 to 60% of the flows had no audio until the end of the run.

**Cause.** A relay without neighbours proves its own kernel's time. When the dispute resumed, no proven sample replaced the callers' samples. Their narrow intervals requested no offers.

**Fix.** A caller whose relays are not precise discards its samples if the peer's packets fit none of its clocks for 400 ms. The call then uses offered clocks. Packets that
appear 1 to 16 s old do not count, because a queue explains them; if clocks do, the other caller sees packets from the future.

**Rejected.** Discarding samples that the relays' estimate contradicts: without NTP that estimate can be an hour off, while the samples are right and long calls need them.

**Test.** `callers_disagree_by_one_second.toml` and `callers_disagree_by_37_seconds.toml` had gaps of 48 and 31 s around a partition of 10 s, and now 11.4 and 11.7 s (simulated).

**Cost.** Audio resumes 0.6 to 0.8 s later than with equal clocks.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- A partition in a clock dispute recovered, and a false clock after a reboot gave no late packet, against 5 before.
