# K870: one false kernel silences its region's long calls, and `status` named the true ones

Fixed in part. A cost of the fix of [K716](K716-false-kernels-on-an-asymmetric-trunk.md). **Found by** a model-run test of the core, on real processes.

**How it showed.** One of a region's four kernels was 200 ms ahead from its first start. Across a symmetric trunk of 220 ms, no caller of that region got audio, and `status` called all four clocks contradicted. 0.3.0 carried the calls, and named the false one.

**Cause.** Each relay's report covers a kernel that has disagreed from the start, whatever the majority. The status took that wide report for a tie.

**Fix.** The status follows the vote alone, so the operator learns which host to repair. The tests are `OneKernelOfFourThatIsFalseFromItsFirstStart...` and `MajorityThatCoversAFalseKernelIsNotReported...`.

**Tried and undone.** The cover ended if three kernels opposed each dissenting one, and their time made the median trunk symmetric. That restored the audio. A model-run test of the change then had about 717 packets of up to 450 ms, from three kernels
that were 90 ms behind beside a true one, on a trunk of 200 and 20 ms. Those are the timestamps of one kernel that is 90 ms ahead on a symmetric trunk, so promise 1 decides.

**Also found by that test.** Three false kernels that heard each other before the true one counted as the region's agreement, which gave late packets if all started together. An agreement must now last 2 s.
`ThreeFalseKernelsDoNotOutvoteATrueOneThatTheyHearLast` has both cases. A true relay that starts later than that joins an established region, and is outvoted.

**What remains.** Such a kernel costs its region its error until it is corrected or its relay stops. The expected failure is `MajorityThatCoversAFalseKernelIsNotReportedAsContradicted`.
