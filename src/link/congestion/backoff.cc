#include "link/congestion/backoff.h"

#include <cmath>
#include <utility>

namespace wovenline {
namespace {

// The pacing rate as a share of the throughput. The lower share applies to long queues, which drain in kDrainTime.
constexpr double kMaxPacingGain = 0.85;
constexpr double kMinPacingGain = 0.3;
constexpr Duration kDrainTime = 400ms;
constexpr double kMaxReducedRatio = 0.93;  // Half of the smallest reduction.
// Other links through the bottleneck get the same signal within about this time.
constexpr Duration kSettlingTime = 20ms;
// The shortest span over which a rate is measured.
constexpr Duration kMinSpanDuration = 50ms;
constexpr double kMinSpanDatagramCount = 8;
constexpr double kMinLossDatagramCount = 32;  // Measures a loss fraction to about 0.1.
constexpr double kPreciseDatagramCount = 150;
constexpr Duration kMinTestDuration = 70ms;
constexpr Duration kMaxTestDuration = 600ms;
// Delay changes by 15% of the test's duration, which must stand out from jitter.
constexpr int kTestDurationPerNoise = 10;
constexpr Duration kMinDelayChange = 5ms;

// If this much delay is a queue, sending at the usual rate for another round trip makes audio late.
constexpr Duration kLongQueueDelay = 70ms;
// A link that others crowd out of a full queue measures almost no throughput, which is not its share.
constexpr double kMinRoundRatio = 0.6;

constexpr double kMinClearLossFall = 0.1;
constexpr double kMinExcessLoss = 0.03;
constexpr double kSignificantDeviations = 2.5;
// Throughputs further apart than this ratio are from before and after a change of capacity.
constexpr double kChangeRatio = 1.35;
// Two rounds; enough rounds for every link to shed all its video; and enough to shed audio too.
constexpr Duration kQueueTestTime = 500ms;
constexpr Duration kPolicerTestTime = 1200ms;
constexpr Duration kFullQueueTestTime = 2500ms;
// For a queue that is known to be full. Only a path that grew by exactly the length of its queue waits this out.
constexpr Duration kKnownQueueTestTime = 8s;
// Outlasts the protection of established audio, on this link and on the others.
constexpr Duration kStarvedAudioTestTime = 4s;
constexpr double kMinCarriedAudioShare = 0.9;  // Below the noise of a repaired link.
constexpr double kMaxQuicklyAcceptedLoss = 0.2;
constexpr Duration kMinDrainedDelay = 15ms;

}  // namespace

Backoff::Backoff(Instant now, const DeliverySpan& signal_span, const DelayMonitor& delay, const Context& context)
    : context_(context), initial_delay_(delay.get_period_start_delay()), start_time_(now), response_time_(now) {
  start_round(now, signal_span, delay);
}

Backoff::Outcome Backoff::add_sample(Instant now, Instant send_time, const DeliverySpan& span,
                                     const DelayMonitor& delay) {
  if (delay.is_elevated() && span.lost_count > 0) overflow_delay_ = std::max(overflow_delay_, delay.get_queue_delay());
  if (send_time <= round_start_time_) return add_signal_sample(span, delay);
  if (send_time - span.send_duration <= round_start_time_ + kSettlingTime) {
    test_start_queue_delay_ = delay.get_smoothed_queue_delay();
    return Outcome::kPending;
  }
  test_span_ += span;
  min_queue_delay_ = std::min(min_queue_delay_, delay.get_smoothed_queue_delay());
  max_queue_delay_ = std::max(max_queue_delay_, delay.get_smoothed_queue_delay());
  return is_test_complete(delay) ? evaluate_test(now, delay) : Outcome::kPending;
}

void Backoff::record_full_queue() {
  has_full_queue_ = true;
  confirm_round();
}

bool Backoff::has_long_queue() const { return round_count_ == 1 && is_certain_ && queue_delay_ >= kLongQueueDelay; }

DataRate Backoff::get_pacing_rate() const {
  const double drain_gain = is_confirmed_ ? 1 - to_seconds(queue_delay_) / to_seconds(kDrainTime) : 1;
  return throughput_ * std::clamp(drain_gain, kMinPacingGain, kMaxPacingGain);
}

void Backoff::start_round(Instant now, const DeliverySpan& signal_span, const DelayMonitor& delay) {
  ++round_count_;
  is_confirmed_ = has_queue_ = false;
  min_throughput_ = throughput_ * kMinRoundRatio;
  round_start_time_ = now;
  signal_span_ = signal_span;
  recent_span_ = test_span_ = {};
  test_start_queue_delay_ = delay.get_smoothed_queue_delay();
  update_throughput(delay);
}

// For one round trip, feedback still describes the old rate, and so measures the bottleneck further.
Backoff::Outcome Backoff::add_signal_sample(const DeliverySpan& span, const DelayMonitor& delay) {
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
  if (!delay.is_elevated() &&
      (has_queue_ ? !has_excess_loss(recent) : recent.get_loss_fraction() <= context_.random_loss_fraction)) {
    // A queue that empties at more than its throughput was a stalled host.
    if (round_count_ > 1 || (is_confirmed_ && recent.get_send_rate() <= throughput_)) return Outcome::kPending;
    confirmed_throughput_.reset();
    return Outcome::kTransient;
  }
  // Later spans measure the shares while other links already back off or stall.
  if (is_certain_ && round_count_ == 1 && signal_span_.get_datagram_count() >= kPreciseDatagramCount) {
    queue_delay_ = delay.get_queue_delay();
    return Outcome::kPending;
  }
  const double ratio = recent.get_throughput(0) / signal_span_.get_throughput(0);
  if (recent.get_datagram_count() >= kMinLossDatagramCount && (ratio > kChangeRatio || ratio * kChangeRatio < 1)) {
    signal_span_ = {};
  }
  signal_span_ += recent;
  update_throughput(delay);
  return Outcome::kPending;
}

void Backoff::update_throughput(const DelayMonitor& delay) {
  queue_delay_ = delay.get_queue_delay();
  has_queue_ = has_queue_ || delay.is_elevated();
  has_seen_queue_ = has_seen_queue_ || has_queue_;
  throughput_ = std::max(signal_span_.get_throughput(context_.random_loss_fraction), min_throughput_);
  const bool has_loss = has_excess_loss(signal_span_);
  const bool has_grown = round_count_ == 1 && delay.has_grown_from(initial_delay_);
  if (is_confirmed_ || has_grown || (delay.is_elevated() && has_loss)) {
    confirm_round(/*is_certain=*/has_grown);
  } else if (round_count_ == 1 && !has_loss && queue_delay_ < kLongQueueDelay) {
    // Without growth or loss, the span may merely lie between two video frames.
    throughput_ = std::max(throughput_, context_.usual_rate);
  }
}

void Backoff::confirm_round(bool is_certain) {
  is_certain_ = is_certain_ || is_certain;
  is_confirmed_ = true;
  confirmed_throughput_ = throughput_;
}

bool Backoff::has_excess_loss(const DeliverySpan& span) const {
  const double variance =
      context_.random_loss_fraction * (1 - context_.random_loss_fraction) / std::max(span.get_datagram_count(), 1.0);
  return span.lost_count >= 3 && span.get_loss_fraction() > context_.random_loss_fraction + kMinExcessLoss +
                                                                kSignificantDeviations * std::sqrt(variance);
}

bool Backoff::is_test_complete(const DelayMonitor& delay) const {
  if (test_span_.send_duration >= kMaxTestDuration) return true;
  if (test_span_.send_duration < kMinTestDuration || test_span_.feedback_count < 2) return false;
  if (delay.is_elevated() && test_span_.send_duration < kTestDurationPerNoise * delay.get_noise_margin()) return false;
  if (!has_excess_loss(signal_span_)) return true;
  // Enough datagrams to tell on which side of the midpoint between the two hypotheses the loss lies.
  const double loss = signal_span_.get_loss_fraction();
  const double half_distance = (loss - context_.random_loss_fraction) / 2;
  return test_span_.get_datagram_count() * half_distance * half_distance >= 4 * std::max(loss * (1 - loss), 0.1);
}

Backoff::Outcome Backoff::evaluate_test(Instant now, const DelayMonitor& delay) {
  const double signal_loss = signal_span_.get_loss_fraction();
  const double test_loss = test_span_.get_loss_fraction();
  has_seen_severe_loss_ = has_seen_severe_loss_ || signal_loss > kSevereLoss;
  has_starved_audio_ =
      has_starved_audio_ || test_span_.has_failed_to_carry(context_.protected_rate * kMinCarriedAudioShare);
  const double rate_ratio = test_span_.get_send_rate() / signal_span_.get_send_rate();
  // The pacing rate is not binding for protected audio.
  const bool was_reduced = rate_ratio < kMaxReducedRatio;
  // What a bottleneck of unchanged throughput would drop at the new rate.
  const double predicted_loss = was_reduced
                                    ? std::max(1 - (1 - signal_loss) / rate_ratio, context_.random_loss_fraction)
                                    : context_.random_loss_fraction;
  const bool had_loss = has_excess_loss(signal_span_);
  const bool has_loss_fallen = had_loss && test_loss < (signal_loss + predicted_loss) / 2;
  const bool has_loss = has_excess_loss(test_span_) || (had_loss && !has_loss_fallen);
  const Duration delay_change = delay.get_smoothed_queue_delay() - test_start_queue_delay_;
  const Duration min_delay_change = kMinDelayChange + delay.get_noise_margin();
  // Delay also stops being elevated when the jitter estimate catches up, which is no fall.
  const bool has_drained =
      !delay.is_elevated() && delay.get_smoothed_queue_delay() < std::max(queue_delay_, test_start_queue_delay_) / 2;
  const bool has_delay_fallen = has_queue_ && (has_drained || delay_change < -min_delay_change);
  const bool has_delay_risen = delay.is_elevated() && delay_change > min_delay_change;

  if ((has_loss_fallen && ((signal_loss > kSevereLoss && !context_.has_outages) || has_queue_) &&
       signal_span_.get_datagram_count() >= kMinLossDatagramCount) ||
      (has_delay_fallen && was_reduced))
    confirm_round();
  if (has_delay_fallen && has_drained) confirm_round();
  if (!delay.is_elevated() && !has_loss)
    return had_loss || has_delay_fallen || is_certain_ ? Outcome::kRelieved : Outcome::kTransient;
  // A longer path has a constant delay. A queue that other links keep filling varies, although not with this rate.
  const bool has_shared_queue = delay.is_elevated() && (is_certain_ || context_.bottleneck != Bottleneck::kNone) &&
                                max_queue_delay_ - min_queue_delay_ > min_delay_change + delay.get_noise_margin() &&
                                now - start_time_ < kFullQueueTestTime;
  lowest_loss_ = std::min(lowest_loss_, signal_loss);
  lowest_queue_delay_ = std::min(lowest_queue_delay_, std::max(queue_delay_, test_start_queue_delay_));
  const bool has_helped =
      (has_loss_fallen && test_loss < lowest_loss_ - kMinClearLossFall) ||
      delay.get_smoothed_queue_delay() < lowest_queue_delay_ - kMinDrainedDelay - delay.get_noise_margin();
  if (is_confirmed_ && (has_helped || has_delay_risen || (round_count_ == 1 && is_certain_)))
    effective_throughput_ = throughput_;
  if (has_helped || has_delay_fallen || has_delay_risen || has_shared_queue) {
    response_time_ = now;
    min_queue_delay_ = max_queue_delay_ = delay.get_smoothed_queue_delay();
    if (has_delay_fallen && !has_loss) {
      // The rate is low enough; the round continues until the queue has drained.
      signal_span_ = std::exchange(test_span_, {});
      queue_delay_ = test_start_queue_delay_ = delay.get_smoothed_queue_delay();
      return Outcome::kPending;
    }
  } else if (now - response_time_ >= get_test_time(delay)) {
    // The later rounds were needless.
    confirmed_throughput_ = is_certain_ ? effective_throughput_ : std::nullopt;
    return Outcome::kIndependent;
  }
  start_round(now, DeliverySpan(test_span_), delay);
  if (has_delay_risen || has_shared_queue) confirm_round();
  return Outcome::kPending;
}

// How long a signal must ignore the rate. Where a bottleneck is likely, other links that yield later may sustain it.
Duration Backoff::get_test_time(const DelayMonitor& delay) const {
  const bool has_queue = delay.is_elevated();
  const bool has_bottleneck = confirmed_throughput_ || context_.bottleneck != Bottleneck::kNone;
  const bool is_policed = !has_seen_queue_ && (context_.bottleneck == Bottleneck::kPolicer || is_certain_);
  if (has_queue && (has_full_queue_ || delay.is_at_known_queue_limit())) return kKnownQueueTestTime;
  // A queue that has drained from its limit drops nothing.
  if (has_queue && delay.get_queue_delay() < overflow_delay_ - kMinDrainedDelay - delay.get_noise_margin())
    return kQueueTestTime;
  if (has_starved_audio_) return kStarvedAudioTestTime;
  if (is_certain_ && overflow_delay_ > 0us && has_queue) return kFullQueueTestTime;
  if (is_policed ||
      test_span_.get_loss_fraction() >
          (has_seen_severe_loss_ || context_.bottleneck != Bottleneck::kNone ? kMaxQuicklyAcceptedLoss : kSevereLoss))
    return kPolicerTestTime;
  if (has_queue && is_certain_ && test_span_.get_send_rate() > *confirmed_throughput_ * kMaxReducedRatio)
    return kPolicerTestTime;
  return has_queue && (has_bottleneck || min_queue_delay_ < kLongQueueDelay) ? kQueueTestTime : 0us;
}

}  // namespace wovenline
