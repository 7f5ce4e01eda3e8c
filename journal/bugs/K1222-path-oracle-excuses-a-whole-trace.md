# K1222: the path oracle excused a whole trace

Fixed, except for traces that stall in every second.

**Found by** a model-run [review of the tests](../test-review-redesigns.md).

**How it showed.** On a trace that stalls for 150 ms in every 4 s, the promise checks accepted a record from which 8 s of audio had been removed.

**Cause.** Each stall over 100 ms was followed by the 5 s in which the mesh may find a path that has returned. After a short stall there is nothing to find, because the caller keeps its sessions and routes.

**Fix.** Only an outage of at least 1 s has that settling time. Overlapping stalls count as one. The checks still allow 1 s after each stall, as after any event. The oracle excuses nothing that it did not excuse before.

**Test.** `PromiseChecks.JudgeTheTimeBetweenShortStallsOfATrace` fails without the fix. `ExcuseTheSettlingTimeAfterALongOutageOfATrace` guards the other side.

**What remains.** A gap is a breach only if a path lasted over 1 s without a break, so a stall in every second still excuses all gaps. `PromiseChecks.AreExpectedToExcuse*` shows that.
Adding up the time between the stalls was not tried. The generated scenarios have no traces, so only `--scenario` is affected.
