# Shedding audio

The mechanism described here was later replaced; see [region-pair-controller.md](region-pair-controller.md).

All figures are simulated. The *overload set* is `bench/stress/audio_overload.py`, seeds 1 to 90: old calls that always fit, and
younger ones that do not. Two runs of it differ by about 1 point of bad windows and 0.3 of missed audio. Other layers changed
between the rows below, so small differences mean little.

**Problem.** With the design of [region-pair-sharing.md](region-pair-sharing.md), `audio_overload.toml` had 72% bad windows, and
the overload set was far worse than that scenario suggested: the old calls missed 18% of their audio. Traces showed why.

1. Each trunk had its own limit, so flows that moved to a sibling bypassed it.
2. Retransmissions could use 2.4 times the audio, which kept the link overflowing after the shedding.
3. The ingress dropped shed audio, so a trunk guessed from memory what would return, and guessed again when those flows were
   demoted to new ones.
4. Each trunk restored audio by its own probes, from capacities as wrong as 0.8 Mbit/s for 2.4 sent.

## Options

- **Shares per trunk, better tuned.** The earlier journal exhausted this.
- **Deferring young flows as a free experiment**, as a backoff does with video. Not built: retransmissions already vary the send
  rate, and a deferral costs a round of repair at every onset of random loss.
- **One limiter per region pair** (chosen), run by the reporting relay with the lowest ID. Its state is five numbers in each
  message, so another relay continues without an election. Shed audio now reaches the trunk, which removed the demotion and both
  of its constants.

## Steps

| Change, cumulative | Old calls' missed audio | Their bad windows | Delivered of what fits |
|---|---|---|---|
| Before | 18.2% | 39.7% | 65% |
| One limit, undone if the loss remained | 7.6% | 35.2% | 87% |
| No undoing; the send rate is limited too; retransmissions first | 3.3% | 22.9% | 89% |
| Loss under a limit is congestion until shedding leaves it unchanged | 2.7% | 18.1% | 88% |
| The capacity falls by at most 30% a step; the queue is the trunks' mean | 2.3% | 18.8% | 90% |
| Continuous ranks; a steady rate is evidence; callers learn of a deficit at once | 1.6% | 15.2% | 90% |
| An erratic deficit only paces at first | 2.0% | 17.0% | 88% |
| The other guards against false shedding, below | 1.9% | 18.7% | 89% |

On seeds 101 to 190 the first and the last design have 18.6% and 2.0% missed audio, and 39.5% and 17.5% bad windows. Those
seeds also revealed the overflowing queue below. Their ten scenarios of random loss became worse, from 4.6% to 7.9% bad windows;
whether the limiter or another layer caused that is not known.

Single settings, against 15.2% bad windows: batching before any limit 16.9%; batches of 20 ms 15.4%, and of 10 ms behind a
policer 16.0%; 88% utilization 14.6%; probes of 15% instead of 30% a second 14.4%; keeping 72% instead of 80% 14.0%.

## False shedding

The first version on main shed calls for up to 11 s in `churn_behind_bottleneck.toml`, where all audio fits. Each guard costs a
real overload some speed, and audio that fits was given precedence.

| Cause | Guard |
|---|---|
| After a cut, failover sent 170 Mbit/s into 9, and a sibling's new load looked like a burst | A burst needs a send rate under twice the audio. An erratic rate sheds only copies. |
| 80 ms of jitter, or a longer path, looked like a queue | Only loss or a growing queue lowers a limit. |
| A cap on one relay pair limited its siblings | A trunk must show congestion itself. Mean audio rose from 98.3% to 99.0%; 54 scenarios of the overload set went from 16.5% to 17.9%. |
| 85% random loss | Severe loss without a queue ends the limit. |
| The flows below the limit had left, so no trunk had a share to probe with | The oldest waiting flow is always admitted. |

## Wrong guesses

- **That unchanged loss proves shedding useless.** Callers sent up to 6 Mbit/s to their remote standbys just then. The limit was
  undone, and the link collapsed for seconds. A probe now restores audio instead, which is slower and safe.
- **That the loss after shedding is the path's own.** It was the limiter's overload, and the send rate rose to make up for it.
- **That tiers of age are needed.** They were, for rates averaged over 700 ms. With live rates, served flows drift away from the
  limit and shed ones stand still. Tiers put calls of 15 and 25 s together, and `overload_burst` shed the wrong ones.
- **That delivered bytes show whether audio arrives.** At 1.3 times the audio, repair and headers kept a queue overflowing for the
  whole event. Pacing took two such scenarios from 60% and 70% bad windows to about 25% and 19%.
- **That 85% of the send rate drains a standing queue.** `oldest_calls_stay_whole.toml` failed 3 of 12 seeds either way. The trunks
  then send about 2,800 datagrams a second in spite of batching, for a reason that is not diagnosed.

## What `churn_behind_bottleneck.toml` measures

| Events kept, 4 seeds | Bad windows |
|---|---|
| None, or only the jitter | 0% |
| Crashes and pauses | 1.3% |
| The four cuts of 300 ms | 43% |
| The same without the cap | 23% |

So it is a matter of repair, not of shedding or admission. A packet may wait about 308 ms at the trunk. A sender that learns of
the cut's end from its peer, after 40 ms and a probe interval, loses about 2 packets a cut, and a window tolerates 5. Only windows
with three cuts, about a sixth of all, would be bad; the backlog of 1.3 Mbit drains faster than it expires. Today the repair starts
after 100 ms and on all four trunks at once, so nearly all 15 packets are lost. That is not fixed.

## Small datagrams under a limit

`extra/oldest_calls_stay_whole.toml` failed on 4 of 4 seeds, with 2,000 datagrams of 240 bytes a second in a standing queue. The batch delay
was suspected, wrongly. The trunks had switched to audio parity, whose source datagrams hold one packet, although no parity fitted the link.

| Audio parity | Old calls' missed audio in 45 generated overloads | Delivered of what fits | Failing seeds of that scenario | Worst flow of `short_queue_lossy_bottleneck` |
|---|---|---|---|---|
| Always | 2.57% | 87.4% | 4 of 4 | Not measured |
| **Not while original audio is shed** | 2.11% | 91.4% | 0 of 5 | 96.5% |
| Not under any limit | 2.11% | 91.4% | 0 of 5 | 93.5% |
