# K67: relays that rebooted with a corrected clock distrusted it

**Found by** a model-run test of clocks (`clocks/reboot_with_corrected_clock.py`).

**Symptom.** A region ran 100 ms off with a true bound of 102 ms, and its hosts came up right after a reboot. Their uncertainty rose to 405 ms, and long calls got no audio.

**Cause.** A baseline compares two relays' estimates, and kept no bound on them. The boot check took the old estimate's error for the new kernel's. The same
happened if the neighbour's own clock was corrected during the reboot.

**Fix.** A baseline also holds what the rebooted relay's kernel had proven about its estimate, and the check accepts an apparent error within that. A kernel that had
stepped or was outvoted excuses nothing. A relay shifts its baselines when its estimate is corrected within its last interval. Probes carry the interval in 8 optional trailing
bytes, and the state file in an extra entry with relay ID 0, so the format stays 4.

**What failed.** A symmetric tolerance, and then an interval extended to zero, both believed a false clock that the old code had refused
(`RelayDistrustsAClockOutsideItsEarlierBound`). An estimate from a neighbour can lie outside the relay's own interval, so the interval must keep its sign.

**Test.** `ImpreciseRegionTest`, `OutvotedKernelDoesNotConfirmItselfAfterAReboot`, and `RestoresAReleasedStateWithAStepAndABaseline` for the file of ec7ab6e. The original case
has 4 ms of uncertainty and 100% of its audio (real processes).

**Cost.** A false bound after a reboot is believed if it agrees with the true, wide bound from before.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then. The text above has the later repairs.

- Rebooted relays and regions with changed clocks and true bounds while callers were paused. No packet was late, and no
  send time was false.
