# K714: a relay gave its disputed time to callers

**Found by** a model-run test of the deadline proof, on real processes.

**How it showed.** A region rebooted with kernels that were 100 ms behind, and reported `contradicted`. A sender with a true `read_utc_us` still got credit
from it, and 481 packets of 450 ms were delivered.

**Cause.** Only trunks learned of a dispute. The reading for callers had the report's error bound whatever the vote said.

**Fix.** An access link is like a new trunk, which has no measurement from before the fault. During any dispute, the reading for callers has no error bound, which
SDKs of 0.3.0 understand too. If the dispute dates from the boot, `AccessClock` also discards the claim that it has.

**Test.** `CallerClockMoveTest.RelayWithADisputedClockGivesACallerNoCredit` fails without the first part. The original case has no late packet.

**Cost.** `read_utc_us` saves nothing on a relay that is `unconfirmed`, nor in the first second after its boot.

No independent test has tried this fix yet.
