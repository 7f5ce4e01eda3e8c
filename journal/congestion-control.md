# Congestion control

The mechanism described here was later replaced; see [region-pair-controller.md](region-pair-controller.md).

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

## Second design: audio outside the budget

The sections above describe commit 809b38e. Thin trunks behind a cap with random loss, and shared policers, still lost 8 to 19%
of their audio. Traces showed four causes:

1. The rate floor for audio was one pacing rate for all traffic, so video and copies filled it. Trunks that had backed off
   kept the link overloaded, and sent one full datagram in 100 ms, too few for any test.
2. A copy that waited for the pacer counted as pending, and so suppressed the retransmission of its lost original.
3. A backoff that ended without certainty released its backlog at once: 8 Mbit/s into 1.2, after 80% loss.
4. Audio was shed by timers, without evidence that the loss was a bottleneck's.

The figures are missed audio in percent on generated scenarios of 1 to 20 calls, 1 to 3 relays per region and one event of 8 s:
a cap on *access* links, a *queue* of 10 to 300 ms, the same with *loss* of 3 to 15%, a *policer*, or *random* loss, jitter or
delay without a cap. The audio always fits. There are 60 scenarios of each kind and 30 policers, which were also used for tuning.

| Change, cumulative | Access | Queue | Loss | Policer | Random |
|---|---|---|---|---|---|
| 809b38e | 0.439 | 0.295 | 1.008 | 1.562 | 0.133 |
| Two rates, the retransmission fix, and a backoff that uses size bias (built and measured together) | 0.130 | 0.071 | 0.147 | 0.596 | 0.001 |
| No bursts behind a policer, and all datagrams charged to the pacer | 0.985 | | | 1.731 | |
| Acknowledgements wait for the pacer; datagrams of at most 15 ms | 0.703 | | | 1.657 | |
| MTU probes wait too | 0.071 | | | 0.521 | |
| Size bias with local means and two variances | 0.075 | 0.037 | 0.246 | 0.536 | 0.002 |
| Adaptive stall timeout; no repeats while acknowledgements lag | 0.054 | 0.017 | 0.195 | 0.693 | 0.001 |
| All later changes, and those of other layers up to then | 0.036 | 0.039 | 0.073 | 0.214 | 0.001 |

Single changes, on twice as many scenarios:

| Change | Loss | Policer |
|---|---|---|
| None (ceiling 1.8, datagrams of 15 ms) | 0.216 | 0.938 |
| Ceiling 1.5 behind a policer | 0.296 | 1.380 |
| Ceiling 2.6 | 0.137 | 0.409 |
| Full datagrams | 0.550 | 1.484 |
| Datagrams of 5 ms, at least 280 bytes | 0.119 | 0.104 |
| No allowance for outages in the test for falling loss (dropped: it took 40% bursty loss for a policer) | 0.214 | 0.770 |

Small datagrams also raised complete video frames behind policers from 20% to 29%. Behind queues they lost more audio
(0.120 against 0.090), so they apply to policers only. The adaptive stall timeout took `deep_queue.toml` from 95.5% to 100%
for the worst flow: the queue grew by 2.6 ms for each millisecond of waiting.

Two late changes were measured together. A backoff no longer raises a capacity: one had made it 23 Mbit/s on a link of 8, which
cost `long_queue.toml` a second overflow (worst flow 97.1%, then 98.0%). And a trunk yields while a sibling stays congested, after
which seed 1 of `short_lossy_queue.toml` passes; the mean over 16 seeds and the generated sets did not improve.

Bad windows of two scenarios from an audit. Figures with an asterisk are of 6 seeds, the others of 12.

| Scenario | Change | Bad windows |
|---|---|---|
| far_lossy_bottleneck | None | 24.0%* |
| | A drained queue confirms; no pacing above a known capacity | 14.8% |
| | And room for copies beside a sibling's video | 12.0% |
| | And loss is accepted at once when the queue is empty | 11.3% |
| | Dropped: more copies while video is carried | 14.1% against 12.0% |
| | Dropped: half the overshoot of probes | 24.1%* against 24.0%* |
| policed_mobile_access | None | 16.4%* |
| | The outage filter yields to a run of severe spans | 5.5%* |
| | Dropped: no filter during a severe backoff | 7.6%* |

With these, overload_burst misses its target for bad windows on 4 of seeds 1 to 12, against 2 at an earlier commit.

### Host stalls

The simulator's `pause` shows nothing, since a resumed process acknowledges only its newest datagram. Delay steps of 10 to 100 ms
that last 20 to 350 ms do. Complete video frames, without any cap:

| Change | Frames |
|---|---|
| None | 65% |
| A release at twice the usual rate raises the thresholds | 72% |
| It also ends a backoff | 77 to 81% |
| A span that was sent while video waited measures no capacity | 87% |
| Any delay above the threshold is a signal after a pause (dropped; now only with loss) | 74% |

### Wrong guesses

- **That size bias is a plain correlation.** It gave false bottlenecks four times. When loss ends, copies end and datagrams
  shrink, so deviations are now taken from local means. The observed variance is too low when no small datagram happened to be
  lost, so the expected one is a floor. Video pauses after an outage, so the score is bounded by the number of lossy samples
  (four_hop_bursts had fallen to 91% of video2). And each onset of loss is a test, so bias alone needs 3.9 standard deviations.
- **That an early pause is free.** It drained a short queue before any signal, and the backlog then left at 900 Mbit/s and was
  measured as capacity. It also hid the small queues by which trunks signal each other: on capacity_fall one trunk kept video1
  while another lost a fifth of video0. Video now resumes paced, and trunks with a capacity keep the long timeout.
- **That strict pacing suffices for a small policer.** It made audio eight times worse, because unpaced MTU probes were now
  charged to the pacer.
- **That slow recovery after extreme loss came from the loss estimate.** The path had grown by 15 ms, below the unlimited
  threshold and above a probe's, so every probe failed until the base delay had crept up. A probe now accepts a constant delay.

## Remaining limits

- `long_queue.toml` is near its limit. The queue holds 500 ms before any feedback can arrive, and the audio must drain it to
  270 ms. 28 or 29 packets are late, and 28 are allowed.
- Failover copies count as audio for the ceiling. With many trunks on a link under 1 Mbit/s they keep a long queue full. Shedding
  them while a queue of 200 ms drains changed nothing (fault seeds 57970 and 52669), since the probes of suspect trunks remain.
