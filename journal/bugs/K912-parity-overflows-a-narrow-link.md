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

**A second report** of that test had 60 to 70% against 85 to 91% on 110 kbit/s behind a queue of 1 s. The throughput from the gaps between consecutive datagrams left that queue standing.
It was removed, which costs the thin links up to 0.4 points: that case has 89.6%, against 67.9% with it and 87.2% before it. Using it only behind 100 ms of queue or less gave 82%.
`LossyAccessLink.LongQueueOfAFullLinkDrains` covers it.

**A third part was undone.** Taking a queue with severe loss for the link's own lowered the audio of K834's scenario from 77 to 64%, and `thin_lossy_access` keeps 88.2% without it.

**Open.** The original case has 92.7% over 8 seeds, against 93.4% before K106's fix, and the second row about 96%, against 97.6%.

**Beside a download.** Without the rate from gaps, a brief verdict of an own queue lowered the capacity below the audio, and `long_downloads_outlast_the_clock_samples` exceeded its bound with a gap of 624 ms.
While other traffic is suspected, the capacity now stays above the audio's rate. The mean of the longest gaps fell from 370 to 266 ms on 6 seeds.

**Limits of tests.** Undoing these parts lowered three limits that had been set with K106's fix: those of `ParityRepairsAudioOnALinkWithoutRoomForCopies` from 98.3 to 98 and from 98 to 97.5, and the bound of `thin_lossy_access` from 87.7 to 84.6. Before K106's fix that bound was 78.8, and the other test did not exist.

## The point that remained

Switching off one part at a time showed the average of the capacity: a link with 1% of loss and a varying capacity had 92.6% with it, 93.8% without, and 94.0% on 0.3.0 (16 seeds). It now needs 4% of loss without a queue,
which gives 93.7% against 94.0% on 24 new seeds. 100 kbit/s without loss has 99.55% against 99.54%. [K1060](K1060-tolerated-queue-makes-audio-late.md) has the gaps below the audio's rate.

That loss was also counted too late, because a datagram's own transmission exceeded half of a small peak delay. Up to 35 ms now count as no queue, which gained 0.1 to 0.4 points.
The limits of `ParityRepairsAudioOnALinkWithoutRoomForCopies` are 98 and 98.3 again. The bound of `thin_lossy_access` is not: its mean is 88.1%, against 88.0% before (8 seeds).
Counting the loss without a queue as throughput gave it 88.3%, but the varying link 91.3%.
