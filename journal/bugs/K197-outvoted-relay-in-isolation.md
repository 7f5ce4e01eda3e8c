# K197: an outvoted relay proved its wrong clock again when it was isolated

**Found by** a model-run test of the whole system (`record2/isolated_standby_clock_interrupts_calls.py`).

**Symptom.** One relay of six had a wrong clock, and its trunks were cut. Its callers failed over, and 6 s later all flows of its region stopped for good.

**Cause.** The neighbours' claims expired, so its own kernel won the vote. As a standby it still gave callers samples, which contradicted their primaries'.

**Fix.** A claim that has outvoted the kernel keeps its vote while that neighbour is silent. It widens by the drift, and is dropped when it overlaps the kernel's interval.

**Rejected.** Treating the lost vote as a step, with holdover: the relay would then repeat the majority's time as its own kernel's, and give it a second vote.

**Test.** `MeshClockTest.OutvotedRelayKeepsTheMajoritysTimeInIsolation` fails without the fix.

**Cost.** None with truthful kernels. These claims are not in the state file, so a restart during the isolation forgets them.

## Report of its tester

Each entry is from a separate model-run test, of the fix as it stood then.

- The original script passes on real processes.
