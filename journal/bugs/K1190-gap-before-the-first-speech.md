# K1190: an outage before the first speech gave too short a gap

**Found by** a model-run check of a recorded mesh, on real processes: 781 ms for 2.3 s of lost audio, from a sender with DTX and frames of 60 ms.

**Cause.** The receiver had heard only packets of silence, so it took the lost ones for frames of 20 ms, and the rest of the outage for a pause. [K736](K736-false-freezes-windows-and-gaps.md) had left that case.

**Fix.** The largest loss before the first 16 samples of the interval is measured again with their mean.

**Cost.** None measured.

**Test.** `AudioGapMeterTest.OutageBeforeTheFirstSpeechIsMeasuredWithItsInterval`.
