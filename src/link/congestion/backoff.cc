#include "link/congestion/backoff.h"

#include <cmath>
#include <utility>

namespace wovenline {
namespace {

// The pacing rate as a share of the throughput. It is lower behind a queue, and zero if that is kFullPauseDelay long.
constexpr double kMaxPacingGain = 0.85;
constexpr Duration kFullPauseDelay = 200ms;
// It falls by this share of the excess loss too, so that links which react later do not keep a policer overloaded.
constexpr double kGainPerLoss = 0.5;
// Other links through the bottleneck get the same signal within about this time.
constexpr Duration kSettlingTime = 20ms;
// The shortest span over which a rate is measured.
constexpr Duration kMinSpanDuration = 50ms;
constexpr double kMinSpanDatagramCount = 8;
constexpr double kMinLossDatagramCount = 32;  // Measures a loss fraction to about 0.1.
constexpr double kPreciseDatagramCount = 150;
constexpr Duration kMinTestDuration = 70ms;
constexpr Duration kMaxTestDuration = 400ms;
// Delay changes by 15% of the test's duration, which must stand out from jitter.
constexpr int kTestDurationPerNoise = 10;
constexpr Duration kMinDelayChange = 5ms;
// With this much measured jitter and remaining loss, changes of delay below kMaxJitterDelay confirm no bottleneck.
constexpr Duration kMinJitterMargin = 2ms;
constexpr double kMinJitterLoss = 0.2;  // Above the 15% of random loss that may accompany a bottleneck.

// If this much delay is a queue, sending at the usual rate for another round trip makes audio late.
constexpr Duration kLongQueueDelay = 70ms;
// A link that others crowd out of a full queue measures almost no throughput, which is not its share.
constexpr double kMinRoundRatio = 0.6;
// Throughputs further apart than this ratio are from before and after a change of capacity.
constexpr double kChangeRatio = 1.35;

// Behind a bottleneck: the 15% that repair is designed for, and a margin for small samples.
constexpr double kMaxQuicklyAcceptedLoss = 0.22;
// A link that sends less than this share of its usual rate has paused its video.
constexpr double kMaxPausedShare = 0.5;

// A queue of this length or more drops nothing while it holds less than this share of what it has held.
constexpr Duration kMinMeasuredQueueDelay = 30ms;
constexpr double kMaxLosslessQueueShare = 0.6;
// Jitter can deliver this much of a draining queue at once, which looks like the end of a host's stall.
constexpr double kMinReleasedBytes = 5000;

constexpr Duration kMinLosslessDuration = 25ms;  // Of the usual rate: most of a video frame.

// Datagrams that are reordered at the onset of jitter count as lost.
constexpr double kReorderedFraction = 0.02;
constexpr double kMinLossFall = 0.03;
constexpr double kMinExplainedShare = 0.5;  // Other links through the bottleneck may slow down more than this one.
// In standard deviations: what shows that a bottleneck exists, and that a known one is still overloaded.
constexpr double kConfirmingScore = 3.3;
constexpr double kSupportingScore = 2.2;
// For size bias alone. Every onset of random loss is tested, and a wrong result sheds video for seconds.
constexpr double kUnsupportedScore = 3.9;

// How long a signal must ignore the rate before it is accepted: for two rounds; until other links have shed their
// video; and until they have shed audio too.
constexpr Duration kShortTestTime = 500ms;
constexpr Duration kSharedTestTime = 1200ms;
constexpr Duration kFullQueueTestTime = 3s;

// The fall of the loss fraction from before to after in standard deviations, or zero if the fall of the rate is too
// small to explain it.
double get_loss_fall_score(const DeliverySpan& before, const DeliverySpan& after) {
  const double fall = before.get_loss_fraction() - after.get_loss_fraction();
  const double expected_fall = (1 - before.get_loss_fraction()) * (before.get_send_rate() / after.get_send_rate() - 1);
  if (fall < kMinLossFall || expected_fall < fall * kMinExplainedShare) return 0;
  const double loss = (DeliverySpan(before) += after).get_loss_fraction();
  const double dispersion = std::max(before.get_loss_dispersion(), after.get_loss_dispersion());
  const double inverse_count =
      1 / std::max(before.get_datagram_count(), 1.0) + 1 / std::max(after.get_datagram_count(), 1.0);
  return fall / std::sqrt(loss * (1 - loss) * dispersion * inverse_count);
}

}  // namespace

Backoff::Backoff(Instant now, const DeliverySpan& signal_span, const DelayMonitor& delay, SizeBias& size_bias,
                 const Context& context)
    : delay_(delay),
      size_bias_(size_bias),
      context_(context),
      initial_delay_(delay.get_period_start_delay()),
      peak_delay_(std::max(delay.get_queue_delay(), delay.get_smoothed_queue_delay())),
      response_time_(now) {
  start_round(now, signal_span);
  evaluate_signal();
}

Backoff::Outcome Backoff::add_sample(Instant now, Instant send_time, const DeliverySpan& span, DataRate audio_rate) {
  const bool is_release =
      delay_.is_stall_end() && (!has_seen_busy_period_ || span.delivered_bytes >= kMinReleasedBytes);
  if (is_release && !has_excess_loss(signal_span_)) {
    is_rate_cleared_ = span.delivered_bytes >= kMinReleasedBytes;
    is_confirmed_ = has_lossy_queue_ = false;
    return Outcome::kTransient;
  }
  if (is_collapse_refuted(send_time, span)) {
    is_rate_cleared_ = true;
    return Outcome::kTransient;
  }
  has_seen_queue_ = has_seen_queue_ || delay_.is_elevated();
  peak_delay_ = std::max(peak_delay_, delay_.get_smoothed_queue_delay());
  measure_random_loss(span);
  if (send_time - span.send_duration <= round_start_time_ + kSettlingTime) {
    if (residual_span_.feedback_count == 0) response_queue_delay_ = delay_.get_smoothed_queue_delay();
    if (round_count_ == 1 && send_time <= round_start_time_) return add_signal_sample(span);
    return Outcome::kPending;
  }
  // From here on, size_bias_ describes the lower rate.
  if (test_span_.feedback_count == 0 && residual_span_.feedback_count == 0) {
    is_confirmed_ = is_confirmed_ || has_confirming_bias();
    size_bias_ = {};
  }
  test_span_ += span;
  check_lossy_queue(test_span_);
  return is_test_complete() ? evaluate_test(now, audio_rate) : Outcome::kPending;
}

// For one round trip, feedback still describes the old rate. A bottleneck goes on dropping it, and outages end.
bool Backoff::is_collapse_refuted(Instant send_time, const DeliverySpan& span) {
  if (!context_.is_collapse || is_probable() || round_count_ > 1 || send_time > round_start_time_) return false;
  lossless_bytes_ = span.lost_count > 0 ? 0 : lossless_bytes_ + span.delivered_bytes;
  return lossless_bytes_ >= std::max(kMinReleasedBytes, context_.usual_rate.get_bytes_in(kMinLosslessDuration));
}

void Backoff::record_busy_period(Instant now, const DeliverySpan& span) {
  // While this link sends little, the queue is other links' doing, and its throughput is not its share.
  if (span.get_send_rate() < throughput_ * kMaxPausedShare) return;
  is_confirmed_ = has_seen_queue_ = has_seen_busy_period_ = true;
  if (span.get_throughput(context_.random_loss_fraction) >= get_capacity() * kMaxPacingGain) return;
  min_capacity_ = throughput_ = {};
  capacity_span_ = reference_span_ = span;
  start_round(now, span);
}

DataRate Backoff::get_pacing_rate() const {
  const double drain_gain = is_probable() ? 1 - to_seconds(delay_.get_queue_delay()) / to_seconds(kFullPauseDelay) : 1;
  const double loss_gain = is_probable() || signal_span_.get_loss_fraction() > kSevereLoss
                               ? 1 - kGainPerLoss * (signal_span_.get_loss_fraction() - context_.random_loss_fraction)
                               : 1;
  return throughput_ * std::clamp(std::min(drain_gain, loss_gain), 0.0, kMaxPacingGain);
}

DataRate Backoff::get_capacity() const {
  return std::max(capacity_span_.get_throughput(context_.random_loss_fraction), min_capacity_);
}

bool Backoff::has_long_queue() const { return is_confirmed_ && delay_.get_queue_delay() >= kLongQueueDelay; }

// Repair needs the random loss before the backoff ends, and so does the backoff to tell that it may.
void Backoff::measure_random_loss(const DeliverySpan& span) {
  const Duration previous_delay = delay_.get_queue_delay() + span.send_duration - span.arrival_duration;
  if (!is_confirmed_ || peak_delay_ <= kMinMeasuredQueueDelay + delay_.get_noise_margin() ||
      std::max(previous_delay, delay_.get_queue_delay()) >= peak_delay_ * kMaxLosslessQueueShare)
    return;
  random_span_ += span;
  if (get_random_span() != nullptr)
    context_.random_loss_fraction = std::min(random_span_.get_loss_fraction(), kMaxQuicklyAcceptedLoss);
}

const DeliverySpan* Backoff::get_random_span() const {
  return random_span_.get_datagram_count() >= kMinLossDatagramCount && random_span_.has_more_loss_than(0)
             ? &random_span_
             : nullptr;
}

void Backoff::start_round(Instant now, const DeliverySpan& signal_span) {
  ++round_count_;
  round_start_time_ = now;
  signal_span_ = signal_span;
  test_span_ = {};
  throughput_ = std::max(signal_span_.get_throughput(context_.random_loss_fraction), throughput_ * kMinRoundRatio);
}

// For one round trip, feedback still describes the old rate, and so measures the bottleneck further.
Backoff::Outcome Backoff::add_signal_sample(const DeliverySpan& span) {
  recent_span_ += span;
  if (recent_span_.arrival_duration < kMinSpanDuration || recent_span_.get_datagram_count() < kMinSpanDatagramCount) {
    return Outcome::kPending;
  }
  const DeliverySpan recent = std::exchange(recent_span_, {});
  // A sender that was stalled or idle did not load the bottleneck.
  const DataRate old_rate = std::min(signal_span_.get_send_rate(), context_.usual_rate);
  if (recent.get_send_rate() <
      std::max(signal_span_.get_throughput(context_.random_loss_fraction), old_rate) * kMaxPacingGain)
    return Outcome::kPending;
  if (!delay_.is_elevated() &&
      (has_seen_queue_ ? !has_excess_loss(recent) : recent.get_loss_fraction() <= context_.random_loss_fraction)) {
    // A queue that empties at more than its throughput was a stalled host.
    if (has_seen_busy_period_ || (is_probable() && recent.get_send_rate() <= throughput_)) return Outcome::kPending;
    is_confirmed_ = has_lossy_queue_ = false;
    return Outcome::kTransient;
  }
  // Later spans measure the shares while other links already back off or stall.
  if (is_confirmed_ && signal_span_.get_datagram_count() >= kPreciseDatagramCount) return Outcome::kPending;
  const double ratio = recent.get_throughput(0) / signal_span_.get_throughput(0);
  if (recent.get_datagram_count() >= kMinLossDatagramCount && (ratio > kChangeRatio || ratio * kChangeRatio < 1)) {
    signal_span_ = {};
  }
  signal_span_ += recent;
  evaluate_signal();
  return Outcome::kPending;
}

void Backoff::evaluate_signal() {
  capacity_span_ = reference_span_ = signal_span_;
  const bool has_loss = has_excess_loss(signal_span_);
  has_seen_queue_ = has_seen_queue_ || delay_.is_elevated();
  check_lossy_queue(signal_span_);
  is_confirmed_ = is_confirmed_ || delay_.has_grown_from(initial_delay_) || has_confirming_bias();
  min_capacity_ = {};
  if (!has_loss && signal_span_.get_send_rate() < context_.usual_rate * kMaxPausedShare) {
    // Video was waiting, so the span measures the bottleneck only if it arrived from a draining queue.
    const bool is_draining = signal_span_.arrival_duration < signal_span_.send_duration * 3 / 4;
    min_capacity_ = is_draining ? std::min(signal_span_.get_arrival_rate(), context_.usual_rate)
                                : context_.usual_rate * kMaxPacingGain;
  } else if (!is_probable() && !has_loss && delay_.get_queue_delay() < kLongQueueDelay) {
    // Without growth or loss, the span may merely lie between two video frames.
    min_capacity_ = context_.usual_rate;
  }
  throughput_ = get_capacity();
}

void Backoff::check_lossy_queue(const DeliverySpan& span) {
  has_lossy_queue_ = has_lossy_queue_ || (delay_.is_elevated() &&
                                          span.has_more_loss_than(context_.random_loss_fraction + kReorderedFraction));
}

bool Backoff::has_drained() const {
  return has_seen_queue_ && !delay_.is_elevated() && delay_.get_smoothed_queue_delay() < peak_delay_ / 4;
}

// The delay that jitter adds also changes with the rate, but a queue that shrinks stops dropping datagrams.
bool Backoff::is_lossy_jitter_likely() const {
  return !is_confirmed_ && peak_delay_ < kMaxJitterDelay && delay_.get_jitter_margin() > kMinJitterMargin &&
         residual_span_.get_loss_fraction() > kMinJitterLoss;
}

bool Backoff::has_confirming_bias() const {
  return size_bias_.get_score() >
         (has_seen_queue_ || context_.expects_bottleneck ? kConfirmingScore : kUnsupportedScore);
}

bool Backoff::has_excess_loss(const DeliverySpan& span) const {
  return span.has_more_loss_than(context_.random_loss_fraction);
}

bool Backoff::is_test_complete() const {
  if (test_span_.send_duration >= kMaxTestDuration) return true;
  if (test_span_.send_duration < kMinTestDuration || test_span_.feedback_count < 2) return false;
  if (delay_.is_elevated() && test_span_.send_duration < kTestDurationPerNoise * delay_.get_noise_margin())
    return false;
  if (!has_excess_loss(signal_span_)) return true;
  // Enough datagrams to tell on which side of the midpoint between the two hypotheses the loss lies.
  const double loss = signal_span_.get_loss_fraction();
  const double half_distance = (loss - context_.random_loss_fraction) / 2;
  return test_span_.get_datagram_count() * half_distance * half_distance >= 4 * std::max(loss * (1 - loss), 0.1);
}

Backoff::Outcome Backoff::evaluate_test(Instant now, DataRate audio_rate) {
  // Loss that ignored the earlier rounds may respond to this one.
  if (has_excess_loss(residual_span_) && get_loss_fall_score(residual_span_, test_span_) > kSupportingScore) {
    reference_span_ = std::exchange(residual_span_, {});
  }
  residual_span_ += test_span_;
  const bool has_queue = delay_.is_elevated();
  const double score = is_confirmed_ || context_.expects_bottleneck ? kSupportingScore : kConfirmingScore;
  const bool has_size_bias = size_bias_.get_score() > score;

  const bool had_loss = has_excess_loss(reference_span_);
  const bool has_loss_fallen = had_loss && get_loss_fall_score(reference_span_, residual_span_) > score;
  const bool has_loss = has_excess_loss(residual_span_) ||
                        (had_loss && residual_span_.get_loss_fraction() >
                                         (reference_span_.get_loss_fraction() + context_.random_loss_fraction) / 2);

  const Duration queue_delay = delay_.get_smoothed_queue_delay();
  const Duration min_delay_change = kMinDelayChange + delay_.get_noise_margin();
  const bool is_jitter = !has_loss_fallen && is_lossy_jitter_likely();
  // Delay also stops being elevated when the jitter estimate catches up, which is no fall.
  const bool has_delay_fallen = !is_jitter && has_seen_queue_ &&
                                (queue_delay < response_queue_delay_ - min_delay_change ||
                                 (!has_queue && queue_delay < response_queue_delay_ / 2));
  const bool has_delay_risen = !is_jitter && has_queue && queue_delay > response_queue_delay_ + min_delay_change;

  // Moderate loss that fell may have been a burst, and severe loss one of recurring outages.
  const bool is_fall_conclusive =
      has_seen_queue_ || (reference_span_.get_loss_fraction() > kSevereLoss && !context_.has_outages);
  if (has_loss_fallen) saturation_rate_ = reference_span_.get_throughput(0);
  is_confirmed_ =
      is_confirmed_ || has_size_bias || has_delay_fallen || has_delay_risen || (has_loss_fallen && is_fall_conclusive);
  // A pause can drain the queue before the first test, and leave random loss.
  if (!is_jitter && has_drained() && (has_lossy_queue_ || has_loss)) is_confirmed_ = true;
  if (!has_queue && !has_loss) {
    is_confirmed_ = is_probable();
    return had_loss || is_confirmed_ ? Outcome::kRelieved : Outcome::kTransient;
  }

  // Other links may have crowded this one out when the saturation was measured.
  if (saturation_rate_) saturation_rate_ = std::max(*saturation_rate_, residual_span_.get_throughput(0));
  const bool is_saturated = is_confirmed_ && saturation_rate_ && *saturation_rate_ < audio_rate;
  const bool is_full_queue = has_queue && is_probable() && !has_delay_fallen;
  is_congested_ = has_size_bias || has_delay_risen || is_saturated || (is_full_queue && is_confirmed_);
  // The rate that preceded a fall was too high, and this one may not be.
  const bool is_response = has_size_bias || has_delay_risen || has_delay_fallen || has_loss_fallen || is_saturated;
  if (has_size_bias || has_delay_risen || is_saturated) {
    min_capacity_ = get_capacity() * kMinRoundRatio;
    capacity_span_ = test_span_;
  } else if (is_response && residual_span_.feedback_count > test_span_.feedback_count) {
    min_capacity_ = get_capacity() * kMinRoundRatio;
    capacity_span_ = signal_span_;
  }
  if (is_response) {
    record_response(now);
  } else if (is_independent(now)) {
    context_.random_loss_fraction = residual_span_.get_loss_fraction();
    return Outcome::kIndependent;
  }
  if (has_delay_fallen && has_queue && !has_size_bias) {
    // The rate is low enough; the round continues until the queue has drained.
    signal_span_ = std::exchange(test_span_, {});
  } else {
    start_round(now, DeliverySpan(test_span_));
  }
  return Outcome::kPending;
}

void Backoff::record_response(Instant now) {
  response_time_ = now;
  response_queue_delay_ = delay_.get_smoothed_queue_delay();
  reference_span_ = std::exchange(residual_span_, {});
}

// Where a bottleneck is likely, other links that yield later may sustain the signal.
bool Backoff::is_independent(Instant now) const {
  const Duration elapsed = now - response_time_;
  const bool has_bottleneck = is_confirmed_ || context_.expects_bottleneck;
  if (delay_.is_elevated()) {
    const bool has_loss = has_excess_loss(residual_span_);
    if (has_bottleneck) return elapsed >= (has_loss ? kFullQueueTestTime : kSharedTestTime);
    return elapsed >= kShortTestTime || (!has_loss && delay_.get_queue_delay() >= kLongQueueDelay);
  }
  const double loss = residual_span_.get_loss_fraction();
  // An empty queue drops nothing.
  if (has_drained() && loss <= kMaxRandomLoss) return true;
  if (loss > (has_bottleneck ? kMaxQuicklyAcceptedLoss : kSevereLoss))
    return elapsed >= (has_bottleneck ? kSharedTestTime : kShortTestTime);
  return true;
}

}  // namespace wovenline
