# Congestion control

**Problem.** Tell random loss, outages, jitter and longer paths from queues and policers; share one bottleneck among up
to 64 trunks that do not communicate; keep audio whole meanwhile. All figures are simulated. "Link" figures are one real
`Link` pair with an event of 15 s, as in `tests/congestion/`.

## Design

A standing queue as a shared price (as in LEDBAT) was rejected on paper: order-keeping jitter of 40 ms is a constant 38 ms
on a busy trunk, the base cannot be measured under a standing queue, and a policer has no delay at all. Instead, each
signal starts an experiment at a lower rate. Pacing reacts first, because it is free to undo; the limit follows on
evidence. Capacity is sought with padding, so that a failed probe changes no flow.

## Steps, each with its own effect

| Change | Before | After |
|---|---|---|
| Thin links observe moderate loss instead of testing (repair makes a policer's loss severe) | one call, 5% loss: video2 97.0% | 99.9% or more |
| Test it anyway above 25% | 4 Mbit/s policer: accepted as 39% random loss for good, video2 76% | 83%, all layers after 2 s |
| Pause video in a stall, instead of pacing at three times the audio | fall to 8%, 300 ms queue: worst audio window 97.8% | 99.4% |
| Only confirmed rounds set the capacity | cap with 10% loss: estimate 17.7 of 28 Mbit/s, video0 88% | 97% |
| Small padding, a lower floor, and no new base delay unless the rate really fell | 0.19 Mbit/s: worst audio window 85% | 99% |
| Strict pacing of audio behind a policer | 0.7 Mbit/s policer: video0 3% | 34% |
| Copies get the last audio ranks; stalled trunks slow down | capacity_fall: audio 83.2% | 97.7% |
| Quiet distant standbys; a floor from original audio only | overload_burst: callers offered up to 185 Mbit/s to a 12 Mbit/s link; capacity_fall 97.7% | about 40 Mbit/s, later under 2; 99.3% |
| No random loss learned behind a policer; a backlog sheds video; routing avoids sibling trunks | capacity_fall 98.0% | 99.98% |
| New flows stay on the used trunk of a bottleneck | overload, seeds 1 and 2: 43% and 45% | 99.97% and 99.8% |
| Unlimited threshold from 42 to 22 ms, with an area | overload failed on 3 of 4 seeds | 0 of 6 |
| No failover on a caller's own full link | tiny_cell: 10.6 s gap, worst flow 48% | 1.0 to 1.3 s, 94% |
| A backoff that sheds new audio fills 60% of its estimate | overload_burst, 12 seeds: 2 fail, 6 have bad windows | 1 and 2 |

## Wrong guesses

- **That the controller would be the hard part.** The first end-to-end collapses came from failover: detours, second paths
  and standbys multiplied audio 3 to 15 times on the one bottleneck, as ordinary audio. A tail-drop queue then admits small
  probes and no full datagram, so trunks look dead and more failover follows.
- **A threshold just above jitter.** 42 ms plus the noise margin exceeded the 49 ms of a full queue, because the queue's
  own variation was learned as jitter. One trunk never saw a signal and starved seven.
- **Measuring overhead as sent minus admitted.** A saturated pacer hides the excess, so the cost never exceeded the budget
  and video0 stayed incomplete. A standing backlog now raises the overhead.
- **"My reduction changed nothing, so it is not congestion."** For one of eight trunks that is always true. Idle trunks took
  the full queue for the path and 25 to 80% loss for random, then sent audio five times.
- **Its opposite.** Counting any variation of delay as a shared queue made a path with delay, loss and jitter cut itself to
  audio and then shed that: 67% audio. Rounds that did not help are now undone, and audio is shed only if it fails to arrive.
- **Refining the estimate with every span.** Spans sent during a stall gave one trunk 9 Mbit/s of a fair 30.

## Tried and dropped

A starvation timer that outlasts single backoffs, for `audio_overload.toml`: 64, 58 and 57% audio on three seeds, against
60, 64 and 59% without. The cause lies elsewhere: the audio floor of 1.5 times keeps the queue overflowing for 1.5 s, and
failover starts meanwhile. A floor that falls as soon as audio fails to arrive is the next thing to try.

Protecting established audio for 2.5 s instead of 1.5 s: overload_burst still failed on the same two seeds.

## Remaining limits

- `long_queue.toml` cannot reach 98% for its flows by much: the queue holds 500 ms before the first feedback (about 200 ms),
  and must drain to 230 ms. A sender that then stopped entirely would lose about 25 packets of the 28 allowed; ours loses 42,
  because it keeps sending audio.
- In capacity_fall, drops at the policer in the worst second miss the 10% target on most seeds. They are the probes,
  which must overshoot to see loss. Cautious growth took them from 19 to 28% down to 12.5% or less; after the outage
  filter and other changes were merged, three of six seeds were at 18 to 21% again. The cause was not isolated.
- The layers of two trunks converge in one to three probes, so a very uneven first split shows in video0 for 2 to 3 s.
