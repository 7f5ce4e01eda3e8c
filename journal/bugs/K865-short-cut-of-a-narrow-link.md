# K865: a short cut of a narrow link costs more audio than on 0.2.1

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

## The fix

A trace of each message by lane showed four causes.

1. A suspect lane replayed its audio to a sibling lane of the same region pair, which replayed it to a third. Each kept repeating and retransmitting it. Now a lane replays nothing over its own pair while that pair is overdue towards several relays.
2. Once all lanes were suspect, new audio went only to the receiver's standby in the sender's region. Its link crosses the same cut, and has no final repeats. This is why every earlier attempt at one owner raised the bad windows of `short_cuts`. Now the suspect lane keeps that audio.
3. A stalled lane probed every 100 ms, although a cut ends only with a probe's answer. It now slows its probes only behind a queue.
4. The controller often missed the outage, because an idle lane that takes over audio first reports old samples. It then tested at 2.5 times the replayed audio, measured a third of the capacity, and shed calls. Samples now count by their send time.

| Seeds from 101, before; after | Audio, % | Mean; longest gap, ms |
|---|---|---|
| `short_cut_of_a_narrow_link`, 12 seeds, in the 2 s from the cut | 78.4; 82.0 | 440; 602, and 361; 404 |
| Four cuts behind a policer, 6 seeds | 93.3; 94.4 | 473; 559, and 368; 405 |
| `short_cuts`, 6 seeds | 98.9; 99.0, with 11.7; 0% of bad windows | 328; 334, and 324; 328 |

Without the fourth change, the other three gave gaps over 1 s behind the policer on 1 of 5 seeds. Without the third, the narrow link had half a point less.

| Not kept, on 8 to 12 other seeds | The narrow link, % |
|---|---|
| The fix, on those seeds | 81.5 to 82 |
| The detour takes the packet over, and the first lane forgets it | 82.9, but replays still fill a deep queue |
| A standby drops its backlog once its link to the caller is suspect | 82 |
| Final repeats on lanes that are not suspect yet | 82 |
| No standby delivers at all, as a bound; and no final repeats | 85.6; 88 |

The callers' probes and heartbeats to the other region take a third of that link for 0.3 s. So the scenario stays an expected failure of K107, at the level of 0.2.1.

After the other fixes of the same day, the narrow link has 79.8% on seeds 1 to 16, with gaps of 368 ms, and `short_cuts` 3.9% of bad windows on 20 seeds. The callers send 4% more bytes there than before those fixes.
This fix and the later ones of the trunks alone give 0.6% on six seeds. The narrow link had 80.6% at 339edcc5 already, but the commit that took part of the gain back was not found. Dropping a backlog that the queue would make late, and standbys that pause while suspect, gained nothing then.

**Tests.** `ShortCut.RecoveryDoesNotKeepANarrowLinkOverloaded` restores the system test that was deleted, with a stricter bound. `ShortCut.RepeatedCuts*` replace the expected failure `short_cuts_behind_a_policer`.
The figures before the fix miss the bounds of the first two.

**Cost.** If two relays of one region fail at once and no third region offers a detour, the trunks no longer replay the audio in flight to a third relay there. The copy for the standby and the senders' replays remain.
