# One model for a trunk's loss, and what a cut or a herd leaves behind

This continues [trunk-onset.md](trunk-onset.md). All figures are simulated, on 3 to 12 seeds. Only figures in one row compare.

**Problem.** Timelines of the expected failures, with the link's bytes by source beside the controller's state, showed wrong verdicts of the
backoff. A full queue passed for a longer, lossy path, after which copies sent 34 Mbit/s into 7. Each verdict compared two samples, with about ten rules for their ambiguous cases.

## The model

`LossModel` fits a lossy path and a bottleneck to all periods of the episode, and takes its variance from the residual. It replaces
`is_loss_independent`, `needs_larger_sample`, `is_saturating` and the repetition of doubtful tests.

| Step | Effect |
|---|---|
| The first version | `herd_onset_overflows_detours`: 7.8 to 1.8% bad windows |
| The send rate over the time of the arrivals | A filling queue had counted against a bottleneck. `audio_overload_hits_old_calls`: 55% back to 28%. |
| Clear evidence of a lossy path ends the backoff at once | `severe_loss_with_jitter`: about 5 to 1.3% bad windows, with other changes |
| Periods of 25 datagrams, and a history that spans repeated signals | `thin_link_audio_only`: worst flow 97.7 to 99.2%. A second curve for small buffers gained nothing alone. |
| Earlier detection after a surge of audio | `herd_onto_policer`: worst second's drops 37 to 21% |
| Loss over 88% always limits the rate | One seed of `changing_audio_bottleneck` had sent 80 Mbit/s into 5 for 13 s. |

**Where one model did not hold.** Audio is not paced below its own rate, so a backoff often cannot change the send rate. A full queue and a
longer, lossy path then give the same samples. Taking all such cases for a bottleneck cost a path that gains delay, jitter and loss 2.5 points of
audio. So the delay is still judged by rules, and the controller is no smaller than before. A surge threshold without a minimum rate cost a single call on a lossy trunk five times its allowed misses.

## Audio beyond a full queue

Shedding waits for TCP to yield, and meanwhile the queue dropped 30% of every call. The lanes now send only the measured capacity while the queue stands,
oldest first, and the excess waits in them. Old calls' bad windows fell from 28% to 0.7 to 1.9%. A gain of 0.9 was worse. It does nothing behind a policer.

## Cuts

A known capacity is kept for 1 s after a silence, and no audio is shed meanwhile. Lasting overloads in `ShortCut` returned within their bounds, but
`nearly_full_link_stays_overloaded_after_a_cut` only rose from 85 to 88%, and to 97% with the callers' new path table. The callers' own traffic across the link, 1 to 2.4 Mbit/s, was the larger cause.

Still open: `short_cuts_behind_a_policer` has gaps of 2 to 3 s on 3 of 8 seeds, and none on 6 seeds without this controller. Beside 8 Mbit/s of callers' traffic, the
first cut measures a tenth of the capacity. Each later cut then keeps that value, and postpones its probe. To try: keep a capacity only if it exceeds the audio.

## A policer that sheds audio

In `changing_audio_bottleneck`, overflow replaced random loss that had ended, and copies for it took 10 to 15% of the link. Without copies, its window with a
longer path rose from 49.8 to 54.2% of the audio. Datagrams of three packets gave 57.4%. Lowering the path's loss faster gained nothing.

Restoring calls up to 93% of the capacity, not 90, was wrong: the old calls of `oldest_calls_stay_whole` fell under 98% on 4 of 4 seeds. They still do on 1 of 6,
because overflow is tracked as the path's loss, and a probe then overestimates the capacity. Ignoring loss above the held rate gained nothing certain.

With 90% alone, a rank of 8 calls stayed shed while 21 calls took two thirds of the link. Such a rank is now restored without the margin.

## Video after a herd

A collapsed link that all flows had left was not measured, so its last notice kept them away for 20 s. Recovered video of the three worst `herd` seeds:

| Change, cumulative | % |
|---|---|
| Before | 43 |
| Idle lanes keep reporting and probing | 58 |
| A lane forgets the shed video of flows whose audio has left | 65 |
| All flows leave a shedding bottleneck for a cheaper path without one | 86 |

The cost is padding on the vacated link for up to a minute.

## Not built: dropping audio behind a deep queue (K103)

Audio sent in the first 0.6 s is late anyway, and takes two thirds of the link. But the first acknowledgement that shows the forward queue waits in the
full reverse queue, and by arithmetic dropping from then on still gives a gap of 1.02 s. No copies during a rising round trip gained 7 ms.
Smaller packet headers on trunks would shorten the drain.
