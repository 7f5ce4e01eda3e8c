# K865: a short cut of a narrow link costs more audio than on 0.2.1 (open)

All figures are simulated, on `short_cut_of_a_narrow_link`, which is the expected failure. [Earlier attempts](../expected-failures-trunks.md#a-short-cut-of-a-narrow-link) describe the cause.

**Found by** a model-run comparison with cb43185.

| Variant, seeds 1 to 24 | Audio in the 2 s from the cut, % | Mean; longest gap, ms |
|---|---|---|
| cb43185 (16 seeds) | 82.4 | 354; 375 |
| Now | 75.5 | 476; 652 |
| A standby sheds duplicates for 400 ms after late acknowledgements on its trunks | 75.4 | 458; 630 |
| The same with originals | 74.7 | 491; 741 |
| A cut lane does not stall, if it has never had a capacity | 77.9 | 499; 1,295 |
| No final repeats on a lane that had no audio before the cut | 79.1 | 437; 776 |
| The first, third and fourth together | 79.4 | 470; 1,143 |
| No final repeats | 80.2 | 422; 568 |

None was kept. The third adds gaps over 1 s. The fourth raises the bad windows of `short_cuts` from 14 to 30%, and lowers the audio of a cut of 450 ms on a wide link from 96.5 to 95.2%.

Wrong guess: that the standbys' duplicates, 1.2 to 1.5 Mbit/s from 200 ms after the cut, are the main cause. Dropping all of them from the cut's end on, which no relay could time,
gained 0.25 points over the whole run, of the 2.1 that cb43185 is ahead. Without any audio from standbys and without final repeats, the trunks alone still offered 1.5 to 2.6 Mbit/s for 300 ms,
because two or three lanes each retransmit a packet that was replayed from one to the other.

Not tried: one owner for the retransmission of a replayed packet among a relay's lanes, together with a paced backlog.
