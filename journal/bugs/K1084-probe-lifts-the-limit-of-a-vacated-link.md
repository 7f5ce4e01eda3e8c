# K1084: a probe lifted the limit of a collapsed link that its flows had left

Found by a model-run trace of the scorecard's `herd`. All figures are simulated.

**How it showed.** In case 853008, flows returned to a collapsed link 2.4 s after they had left it, and lost 0.1 s of audio.

**Cause.** The onset had underestimated the capacity, at 3 of 5 Mbit/s. A probe lifts the limit at 1.35 times both the previous capacity and the present load, and the load had left.
Routing then saw no bottleneck, and moved a third of 64 Mbit/s back.

**Fix.** The capacity must also reach the decaying peak of the demand. Until then, flows return by the spare capacity that the probe has measured.

**Test.** `CapacityEstimatorTest.ProbeOfAVacatedBottleneck...` fails without the fix. In the original case the limit stays.

**Cost.** A link that has recovered is padded up to its former load before its limit ends.
