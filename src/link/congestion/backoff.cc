#include "link/congestion/backoff.h"

#include <cmath>

namespace wovenline {
namespace {

// The pacing rate as a share of the throughput. The lower share applies to long queues, which drain in kDrainTime.
constexpr double kMaxPacingGain = 0.85;
constexpr double kMinPacingGain = 0.5;
constexpr Duration kDrainTime = 400ms;
// Other links through the bottleneck get the same signal within about this time.
constexpr Duration kSettlingTime = 20ms;
// The shortest span over which a rate is measured.
constexpr Duration kMinSpanDuration = 50ms;
constexpr double kMinSpanDatagramCount = 8;
constexpr Duration kMinTestDuration = 70ms;
constexpr Duration kMaxTestDuration = 600ms;
// Delay changes by 15% of the test's duration, which must stand out from jitter.
constexpr int kTestDurationPerNoise = 10;
constexpr Duration kMinDelayChange = 5ms;

constexpr double kMinExcessLoss = 0.03;
constexpr double kSignificantDeviations = 2.5;
// Throughputs further apart than this ratio are from before and after a change of capacity.
constexpr double kChangeRatio = 1.35;
constexpr int kMaxUnresponsiveRounds = 5;

}  // namespace

Backoff::Backoff(Instant now, const DeliverySpan& signal_span, const DelayMonitor& delay, double random_loss_fraction,
                 DataRate usual_rate)
    : random_loss_fraction_(random_loss_fraction), usual_rate_(usual_rate) {
  start_round(now, signal_span, delay);
}

Backoff::Outcome Backoff::add_sample(Instant now, Instant send_time, const DeliverySpan& span,
                                     const DelayMonitor& delay) {
  if (send_time <= round_start_time_) return add_signal_sample(span, delay);
  if (send_time - span.send_duration <= round_start_time_ + kSettlingTime) {
    test_start_queue_delay_ = delay.get_queue_delay();
    return Outcome::kPending;
  }
  test_span_ += span;
  const Duration min_duration = delay.is_elevated() ? kTestDurationPerNoise * delay.get_noise_margin() : 0us;
  if (test_span_.send_duration < std::min(min_duration, kMaxTestDuration) || !is_test_complete())
    return Outcome::kPending;
  return evaluate_test(now, delay);
}

DataRate Backoff::get_pacing_rate() const {
  const double drain_gain = is_confirmed_ ? 1 - to_seconds(queue_delay_) / to_seconds(kDrainTime) : 1;
  return throughput_ * std::clamp(drain_gain, kMinPacingGain, kMaxPacingGain);
}

void Backoff::start_round(Instant now, const DeliverySpan& signal_span, const DelayMonitor& delay) {
  ++round_count_;
  round_start_time_ = now;
  signal_span_ = signal_span;
  recent_span_ = test_span_ = {};
  test_start_queue_delay_ = delay.get_queue_delay();
  update_throughput(delay);
}

// For one round trip, feedback still describes the old rate, and so measures the bottleneck further.
Backoff::Outcome Backoff::add_signal_sample(const DeliverySpan& span, const DelayMonitor& delay) {
  recent_span_ += span;
  if (recent_span_.arrival_duration < kMinSpanDuration || recent_span_.get_datagram_count() < kMinSpanDatagramCount) {
    return Outcome::kPending;
  }
  const DeliverySpan recent = recent_span_;
  recent_span_ = {};
  if (!delay.is_elevated() &&
      recent.get_loss_fraction() < (random_loss_fraction_ + signal_span_.get_loss_fraction()) / 2 + 0.001) {
    const bool has_ended = recent.get_loss_fraction() <= random_loss_fraction_;
    if (has_ended && round_count_ == 1 && !is_confirmed_) return Outcome::kTransient;
    if (has_ended) return Outcome::kPending;
  }
  const double ratio = recent.get_throughput(0) / signal_span_.get_throughput(0);
  const bool has_changed =
      recent.get_datagram_count() >= 4 * kMinSpanDatagramCount && (ratio > kChangeRatio || ratio * kChangeRatio < 1);
  if (has_changed) signal_span_ = {};
  signal_span_ += recent;
  update_throughput(delay);
  return Outcome::kPending;
}

void Backoff::update_throughput(const DelayMonitor& delay) {
  queue_delay_ = delay.get_queue_delay();
  has_queue_ = has_queue_ || delay.is_elevated();
  const bool is_overflowing =
      delay.is_elevated() && has_excess_loss(signal_span_) && signal_span_.get_loss_fraction() > kSevereLoss;
  is_confirmed_ = is_confirmed_ || is_overflowing || (delay.is_elevated() && delay.has_grown());
  throughput_ = signal_span_.get_throughput(random_loss_fraction_);
  // Without growth or loss, the span may merely lie between two video frames.
  if (round_count_ == 1 && !is_confirmed_ && !has_excess_loss(signal_span_))
    throughput_ = std::max(throughput_, usual_rate_);
}

bool Backoff::has_excess_loss(const DeliverySpan& span) const {
  const double variance =
      random_loss_fraction_ * (1 - random_loss_fraction_) / std::max(span.get_datagram_count(), 1.0);
  return span.lost_count >= 3 && span.get_loss_fraction() > random_loss_fraction_ + kMinExcessLoss +
                                                                kSignificantDeviations * std::sqrt(variance);
}

bool Backoff::is_test_complete() const {
  if (test_span_.send_duration >= kMaxTestDuration) return true;
  if (test_span_.send_duration < kMinTestDuration || test_span_.feedback_count < 2) return false;
  if (!has_excess_loss(signal_span_)) return true;
  // Enough datagrams to place the result on one side of the midpoint between the two hypotheses.
  const double loss = signal_span_.get_loss_fraction();
  const double half_distance = (loss - random_loss_fraction_) / 2;
  return test_span_.get_datagram_count() * half_distance * half_distance >= 4 * std::max(loss * (1 - loss), 0.1);
}

Backoff::Outcome Backoff::evaluate_test(Instant now, const DelayMonitor& delay) {
  const double signal_loss = signal_span_.get_loss_fraction();
  const double test_loss = test_span_.get_loss_fraction();
  const bool had_loss = has_excess_loss(signal_span_);
  const double rate_ratio = test_span_.get_send_rate() / signal_span_.get_send_rate();
  // What a bottleneck of unchanged throughput would drop at the new rate.
  const double predicted_loss = std::max(1 - (1 - signal_loss) / rate_ratio, random_loss_fraction_);
  const bool was_reduced = rate_ratio < 0.9;
  const bool has_loss_fallen =
      had_loss && test_loss < (was_reduced ? signal_loss + predicted_loss : signal_loss + random_loss_fraction_) / 2;
  const bool has_loss = has_excess_loss(test_span_) || (had_loss && !has_loss_fallen);
  const Duration delay_change = delay.get_queue_delay() - test_start_queue_delay_;
  const bool has_delay_changed = std::chrono::abs(delay_change) > kMinDelayChange + delay.get_noise_margin();
  const bool has_drained = has_queue_ && !delay.is_elevated();

  if (has_loss_fallen && signal_loss > kSevereLoss) is_confirmed_ = true;
  if (has_queue_ && (has_drained || has_delay_changed) && was_reduced) is_confirmed_ = true;
  if (!delay.is_elevated() && !has_loss) return had_loss || has_queue_ ? Outcome::kRelieved : Outcome::kTransient;

  if (has_delay_changed && delay_change < 0us && !has_loss) {
    // The queue is draining, so the bottleneck is still busy and its throughput measurable.
    signal_span_ = test_span_;
    test_span_ = {};
    test_start_queue_delay_ = delay.get_queue_delay();
    queue_delay_ = delay.get_queue_delay();
    return Outcome::kPending;
  }
  if (!has_loss_fallen && !(has_queue_ && has_delay_changed)) {
    // A full queue or heavy loss may be sustained by other links that yield later, so they get more rounds.
    const int round_limit = 1 + (has_loss && delay.is_elevated() ? 2 : 0) + (test_loss > kSevereLoss ? 2 : 0);
    if (++unresponsive_round_count_ >= std::min(round_limit, kMaxUnresponsiveRounds)) return Outcome::kIndependent;
  }
  start_round(now, DeliverySpan(test_span_), delay);
  return Outcome::kPending;
}

}  // namespace wovenline
