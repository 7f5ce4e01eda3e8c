# K1062: over TLS, a link just above the audio's rate collapsed

All figures are simulated, with the lab's model of TCP. **Found by** a model-run trace of the links of K149 and K201. 0.3.0 has it too.

**Causes.** Audio gets copies over TLS from a round trip of 130 ms on. That round trip included the link's own queue, so a queue doubled the rate.
And TCP got all audio whatever its backlog, and retransmitted it into the full queue.

**Fix.** For audio alone, and without other traffic, a queue counts with at most 40 ms. Behind 100 ms of it, TCP gets no media while 3 kB have been unacknowledged for 0.5 s.

| Both callers' links, 12 seeds: audio, %; mean of the longest gaps, s | 0.3.0 | The copies alone | Both |
|---|---|---|---|
| 100 kbit/s | 67.9; 6.1 | 79.0; 4.4 | 89.5; 1.6 |
| 85 kbit/s | 25.0; 8.9 | 25.4; 9.1 | 29.9; 5.2 |
| 200 kbit/s, with an outage of 0.5 s | 82.1; 2.8 | 82.7; 2.6 | 83.0; 2.7 |
| 8% of loss, with a round trip of 90 ms | 76.6; 0.9 | 76.1; 0.9 | 76.0; 0.8 |
| 3% of loss, after a change to a round trip of 140 ms | 97.6; 0.4 | 97.3; 0.4 | 97.3; 0.4 |

**Test.** `LossyAccessLink.QueueOfAudioDoesNotCollapseANarrowLinkOverTls`. Its scenario has 69% without the fix; the bound is 80.

**Cost.** The last two rows. After a change to a longer path, copies start up to 20 s later.

**What failed.** The bound without evidence of a queue gave 96% in the first row and a gap of 1.7 s in the third, but lost up to 3 points on lossy links and 0.9 after an outage of 400 kbit/s.
The round trip alone as that evidence failed `TlsSearchTest.IsNotPreventedByLongStallsOfALossyLink`. Holding the audio in place of dropping it gained nothing.

**Open.** `tls_collapses_at_the_audio_rate`, and K201's `short_outage_over_tls_on_a_narrow_link`. In that one, TCP retransmits 3 to 4 kB of duplicates for the standbys after the outage.
