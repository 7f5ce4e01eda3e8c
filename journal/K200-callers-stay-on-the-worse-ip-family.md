# K200: after an outage of one IP family, callers stayed on the worse one

**Found by** a model-run check of the record of calls (`record2/callers_stay_on_slow_family.py`): no audio for 12 s after IPv4 had returned, or no top video layer for good.

**Cause.** The first answer chose a link's family, and a link that was acknowledged was never dialled again.

**Fix.** The call remembers the family that failed. Its links on the other one send it a hello every 2 s, and return after the trial that also leads from TLS to UDP, unless that adds over 20 ms.
A call whose path is too slow also tests the other family, and takes it if that saves 40 ms. This covers an outage at the call's start.

**Test.** Both cases of `DualStackTest` failed before the fix. In the original case, audio resumes within a second of IPv4, and all layers return.

**Cost.** One hello per relay every 2 s while the first family stays unusable.

**Limit.** A call that starts on a narrow but timely family stays on it.
