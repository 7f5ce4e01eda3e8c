# K870: one false kernel silenced its region's long calls, and `status` named the true ones

A regression of the fix of [K716](K716-false-kernels-on-an-asymmetric-trunk.md). **Found by** a model-run test of the core, on real processes.

**How it showed.** One of a region's four kernels was 200 ms ahead from its first start. Across a symmetric trunk of 220 ms, no caller of that region got audio, and `status` called all four clocks contradicted. 0.3.0 carried the calls, and named the false one.

**Cause.** Each relay's report covered a kernel that had disagreed from the start, whatever the majority. The status took that wide report for a tie.

**Fix.**

- The status follows the vote alone.
- The cover ends if two things hold. Three kernels agree for each one that does not, and the median of the distant kernels has the majority's time if the two delays of each trunk are equal.

The count alone would have restored K716 for three false kernels beside a true one. With the second condition, a false majority also needs trunks whose delays differ by twice its error, within about 12 ms. That is a second fault
that cancels the evidence of the first, as the assumptions of docs/clocks.md describe.

**Tests.** `OneKernelOfFourThatIsFalseFromItsFirstStart...`, `MajorityThatCoversAFalseKernelIsNotReported...`, and `ThreeFalseKernelsDoNotOutvoteATrueOneWithoutConfirmation` for the limit. The tester's script has 100% of the audio on all eight relays,
and names only the false clock. K716's `true_minority` still has no late packet.

**What remains.** In a region of three, or behind asymmetric trunks, such a kernel still costs its error until it is corrected or its relay stops. Its timestamps are those of a true kernel beside false ones, so promise 1 decides.
`status` names it. The expected failure is `MajorityThatCoversAFalseKernelIsNotReportedAsContradicted`.
