# K912: the parity of K106's fix overflowed narrow links

**Found by** a model-run test of that fix on real processes: 45% of audio against 92% before it, with frames of 10 ms on about 170 kbit/s and 1% of loss. The other figures are simulated.

**Cause.** The parity began at any loss, including the link's own overflow, and filled 90% of the capacity less an estimate of the audio that assumes 50 datagrams a second.
The link then stayed full, so its overflow kept the parity on, and on a long path the proof of the deadline discarded 39% of the audio. The averaged capacity also followed a varying link too slowly.

**Fix.** Parity alone, and the average, need loss beside a short queue, which no overflow explains. The room for parity is what the measured rate without redundancy leaves, and must hold the least ratio.
Beyond 20% of loss the link repairs as before.

| Audio, %, 3 seeds | 0.3.0's repair | K106's fix | Now |
|---|---|---|---|
| The original case | 93.8 | 55.4 | 92.0 |
| 100 kbit/s without random loss | 97.6 | 92.2 | 97.5 |
| 163 kbit/s, bursts of 0.5% | 99.4 | 97.4 | 99.5 |

**Test.** `LossyAccessLink.ParityDoesNotOverflowANarrowLink`.

**Cost.** Parity starts later and less often: `thin_lossy_access` has 88.6% in place of 91.0, and 170 kbit/s with 12% of loss 94.9 in place of 95.9.

**Open.** In the original case single flows still have gaps of up to 1.4 s, against 0.35 s. They remain with the changes of K106, K910 and K911 switched off.
