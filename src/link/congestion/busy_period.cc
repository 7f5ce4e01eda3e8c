#include "link/congestion/busy_period.h"

#include "link/congestion/tolerance.h"

namespace wovenline {
namespace {

// Above the 40 ms of jitter that a path may have before the noise margin shows it.
constexpr Duration kMinQueueDelay = 50ms;
constexpr Duration kMinGrowth = 40ms;
// An overflow has significantly more loss than a lossy path, and is reported by more acknowledgements than an outage.
constexpr int kMinLossyFeedbackCount = 3;
constexpr Duration kMinOverflowDuration = 40ms;  // Longer than a video frame.
// A delay that jitter can explain is no evidence, so the loss alone must exceed what repair is sized for.
constexpr double kMaxLossWithJitter = 0.45;

Duration get_growth(const DeliverySpan& span) { return span.arrival_duration - span.send_duration; }

}  // namespace

void BusyPeriod::add_sample(const DeliverySpan& span, const DelayMonitor& delay) {
  // The queue may have been empty for part of this span.
  if (delay.get_queue_delay() - get_growth(span) <= delay.get_jitter_margin() + kQueueOnsetDelay) {
    *this = {};
    max_step_ = get_growth(span);
    return;
  }
  is_overflowing_ = false;
  if (delay.is_elevated()) track_overflow(span, delay.get_queue_delay());
  track_growth(span, delay);
}

const DeliverySpan* BusyPeriod::get_span() const {
  if (is_overflowing_) return &overflow_span_;
  return is_growing_ ? &growth_span_ : nullptr;
}

void BusyPeriod::track_growth(const DeliverySpan& span, const DelayMonitor& delay) {
  growth_span_ += span;
  // The largest step may be a change of path, unless it was the first, which growth_span_ omits.
  if (get_growth(span) > max_step_) excluded_step_ = max_step_ = get_growth(span);
  const Duration growth = get_growth(growth_span_) - excluded_step_;
  is_growing_ = growth > max_growth_ && growth > kMinGrowth + delay.get_noise_margin() &&
                delay.get_queue_delay() > kMinQueueDelay + delay.get_noise_margin();
  max_growth_ = std::max(max_growth_, growth);
  // The queue is draining.
  if (growth < max_growth_ / 2 - kQueueOnsetDelay) *this = {};
}

void BusyPeriod::track_overflow(const DeliverySpan& span, Duration queue_delay) {
  overflow_span_ += span;
  lossy_feedback_count_ += span.lost_count > 0 ? 1 : 0;
  if (overflow_span_.lost_bytes < overflow_span_.get_byte_count() * kSevereLoss) {
    overflow_span_ = {};
    lossy_feedback_count_ = 0;
  }
  is_overflowing_ =
      span.lost_count > 0 && lossy_feedback_count_ >= kMinLossyFeedbackCount &&
      overflow_span_.arrival_duration >= kMinOverflowDuration &&
      overflow_span_.has_more_loss_than(queue_delay < kMaxJitterDelay ? kMaxLossWithJitter : kMaxRandomLoss);
}

}  // namespace wovenline
