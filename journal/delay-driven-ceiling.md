# A ceiling that follows the mean queue delay

**The product has [part of this](#what-went-into-the-product).** `experiments/delay_driven_ceiling.patch` applies to 7a01a6b3. It has a third of the bad windows on radio links, but costs video on steady ones,
and fails eight unit tests. Its slow tests were not run. All figures are simulated.

## Problem

The [rate ceiling](access-ceiling.md) trades 10% of video for 0.5 points of bad windows. In `real_links`, plots of bad windows showed video or a pulse in flight
at the start of a fade. Of 701 missed packets, 333 arrived in time and were discarded by the deadline proof.

## Design

A datagram waits for a radio's next slot, so the mean queue delay shows a fade, and its end, at rates far below the capacity. The ceiling grows while that mean is under 12 ms,
quickly up to the rate before the last episode, and falls above it. Video tests the link itself, without pulses. A stalling link's window shrinks with its queue.
The SDK observes whether the encoder follows its target and tells both links. An encoder that does not gets no ceiling.

An evolution strategy with paired runs guided about 30 constants, on lte1, lte3, umts2, weak1 and weak2 (the *tuning set*), and then also on generated, steady and interrupted links.

## Results

| Test | Before | With the patch |
|---|---|---|
| `real_links`, one seed: bad windows; decodable and frozen video0, % | 2.37; 96.8; 3.7 | 0.71; 97.7; 2.7 |
| Its layers, kbit/s | 252, 265 | 252, 261 |
| Generated radio links, three seeds: bad windows, %; video0, kbit/s | 4.2; 413 | 1.6; 440 |
| Scorecard, 24 cases from 88001. `radio`: breaches; settled bad windows, % | 3; 2.08 | 0; 1.04 |
| `access_fall`: bad windows, %. cb43185 has 2.72. | 3.30 | **3.47** |
| `cellular`: fitting video, %. cb43185 has 96.6. | 94.7 | **87.0** |
| Video on a steady 600 kbit/s, kbit/s | 315 | **267** |
| On a varying 900 kbit/s with 24 ms of jitter and 2% loss: kbit/s; decodable, % | 224; 83 | **122**; 98 |

## Single changes

Each row compares two settings of an intermediate version. Bad windows of the tuning set vary by about 0.5 points between equivalent settings.

| Change | Effect |
|---|---|
| The new ceiling, untuned | Tuning set: bad windows 5.9 to 5.2%; video 382 to 438 kbit/s |
| A queue stands after 40 ms, not 90 | 2.6 to 2.2%, for 18 kbit/s |
| An encoder is adaptive until it shows otherwise, not the reverse | 3.5 to 2.6% |
| A stalling link drops no audio itself | With outages: missed audio 8.77 to 8.56% |
| No pause of audio after a deep fall | Six hard cases of `access_fall`: bad windows 13.7 to 12.0% |
| Upper layers' window from the mean feedback delay | About 12.0 to 10.2%. Neither gain showed in the final version. |
| `RateDecision::batches_backlog` | Flushes per link-second in the workload of `capacity.toml`: relay 91 to 66, SDK 80 to 62 |
| A higher threshold for excess loss (K591) | Decodable video0 at 10% random loss: 90.9 to 99.2%; at 5% in bursts: 90.6 to 93.9% |
| A packet limit is held only after it recurs (K592), measured with the whole patch | Under periodic outages: 43 to 87%, and 53 to 93% |
| Immediate acknowledgements; pacing at 1.2 times the capacity; a link counts as stalling after one stall | No clear effect |
| Only a busy bottleneck lowers the ceiling | 20 to 30 kbit/s more on the link with jitter, and 0.1 to 0.8 points more bad windows |

The rows for flushes, K591 and K592 do not depend on the ceiling, but [only that for K591](bugs/K591-differential-search.md#attempts-that-failed) has passed the tests without it.

## What must change first

- A datagram's own transmission time and jitter count as congestion, and key frames as stalls. The measured throughput is then the send rate, so the ceiling stays near its floor.
- The loss in `cellular` is untraced. An intermediate version that never treated a fixed-rate encoder's link as stalling had 92.9% on ten cases, against 91.5% before.
- `LinkWrap`, `LinkProperty` and `BottleneckTest` fail, probably because their fixed-rate senders count as adaptive. `VideoRateTest` fails too.

A wrong guess: we blamed slow detection of the encoder for a loss of 1.6 points. The detector had counted audio's bytes as video.

## False limits after heavy loss

After 2 s of 70% loss, under 90% of video returned in time on 6 of 12 seeds. On three, runs of random loss passed for a limit on packets. The product's detector now requires
under 25% of loss between outages. On the others, the loss ends during the first round of a test, which then confirms a policer. That is not fixed.

## What went into the product

The product has this ceiling as `FadeCeiling`, with the smaller window and the shorter span, but only on a stalling link whose encoder has been seen to follow its target.
All other links keep `RateCeiling` and their former constants, so no existing test changed. *Hard* is four calls on each of lte1, lte3, umts2, weak1 and weak2, as means of three or four seeds;
its bad windows vary by about 0.4 points. *Steady* is 600 kbit/s, and *jitter* a varying 900 kbit/s with 24 ms of jitter and 2% loss.

| Variant | Hard: bad windows, % | video0 in kbit/s: hard; steady; jitter |
|---|---|---|
| Before | 5.4 | 218; 294; 241 |
| The patch's rules on stalling links only | 1.9 | 222; 247; 101 |
| That without the new ceiling | 3.1 | 212; 283; 203 |
| That with the former stall threshold of 65 ms | 3.3 | 222; 294; 150 |
| That with congestion from 25 ms of queue, not 12 | 3.1 | 237; 294; 245 |
| The same with the former window constants | 4.0 | 238 |
| From 12 ms only after a datagram has waited 70, 100 or 150 ms (now 80) | 2.2, 2.4, 3.0 | At 100 ms: 226; 294; 245 |
| With 80 ms, and an encoder that counts as fixed-rate until it shows otherwise | 3.2, against 2.6 | 224 |

- The loss in `cellular` came from fixed-rate encoders that counted as adaptive at first: fitting video was 86%, against 91% before. So the default is now the reverse, although it costs audio early in a call.
  Half of the required saving gave 2.8% on the hard set, and misjudged more encoders.
- The steeper target (`kFadeReductionGain`) lowers bad windows on weak1 and weak2 from 2.9 to 1.6% (14 seeds; 7.1% before). It cost 11% of video1 on a link with batches and jitter, so it too needs a deep fade.
- Not dropping audio on a stalling link, a lower minimum rate of video and earlier trials had no clear effect, and are left out. Removing `RateCeiling` had none in 21 cases of `cellular` either, which is too few to decide.

| Result | Before | After |
|---|---|---|
| `real_links`, seeds 41011 to 41013: bad windows, %; longest gap, ms | 2.1; 984 | 1.2; 489 |
| Its decodable and frozen video0, %; layers, kbit/s | 97.0; 3.5; 251, 266 | 97.4; 3.0; 253, 264 |
| Scorecard, 20 cases from 410001. `radio`: breaches; settled bad windows, %; fitting video, % | 3; 1.94; 87.2 | 1; 0.83; 88.9 |
| `cellular`: the same | 0; 0.14; 92.3 | **1; 0.56; 90.0** |
| `packet_queue`: bad windows, % | 3.42 | 3.32 |
| Jitter, seeds 11 to 13: video0, kbit/s; decodable, % | 255; 95.0 | **224**; 98.1 |

"After" includes [the new loss tests](access-loss-tests.md). With adaptation disabled, `cellular` has the same audio and 90.4% of video. All its bad windows are in case 410020, which on eight
other seeds has 6.3% before and 7.6% after, and a worst flow of 97.6 and 97.7%. The goal of 0.5% in `real_links` is missed, and `radio` and `packet_queue` stay below the required level.

`real_links_outages`, seeds 41011 and 41012, has 30.3% bad windows and 83.8% of decodable video0, against 30.7 and 82.7% before. Of 300 seeds of the fault search from 77000001, none breaks a promise, against one before.

A fixed-rate encoder can still count as adaptive. In `cellular` case 410002, on six seeds, decodable video0 is 51%, against 59% with adaptation disabled and 64% before. We guessed that frames which
the SDK drops count as savings, but counting them gave only 53%, so that change is left out.
