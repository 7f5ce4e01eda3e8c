#include "link/rate/congestion_detector.h"

#include <cmath>

namespace wovenline {
namespace {

// A period lasts until it has this many datagrams, or this long, unless it has a long queue.
constexpr double kMinPeriodDatagramCount = 10;
constexpr Duration kMaxPeriodDuration = 100ms;
constexpr Duration kLongQueueExcess = 50ms;
// The loss threshold rises by this many standard deviations of a period's random loss.
constexpr double kNoiseDeviationCount = 0.45;
// An excess of this much over a threshold counts as one whole period.
constexpr double kLossUnit = 0.1;
constexpr Duration kQueueUnit = 6ms;
// A lossy path exceeds the threshold by chance, so a period then counts as at most this.
constexpr double kMaxLossyExcess = 0.7;
// A period with this much more loss, beyond the bursts of the path's own, counts as this many.
constexpr double kOverflowLossExcess = 0.15;
constexpr double kOverflowPeriodCount = 1.7;
constexpr double kMinOverflowDatagramCount = 30;
// One period without congestion cancels up to this many with it.
constexpr double kMaxScoreFall = 3;

// A round trip that has risen so far in this many steps is a queue. A longer path adds one step for each direction.
constexpr Duration kMinGrowingRise = 150ms;
constexpr Duration kMinRisingStep = 20ms;
constexpr int kMinRisingStepCount = 3;
// Acknowledgements are rare behind a growing queue.
constexpr Duration kGrowthHoldTime = 250ms;
constexpr Duration kMinLateRise = 30ms;

}  // namespace

void CongestionDetector::Test::add_period(Instant now, double excess) {
  score = std::max(score + std::max(excess, -kMaxScoreFall), 0.0);
  if (score == 0) start_time = now;
}

void CongestionDetector::restart_detection(Instant now) {
  period_ = {now, now};
  loss_ = queue_ = {.start_time = now};
}

std::optional<SampleRange> CongestionDetector::detect_congestion(Instant now, const LanePool& pool,
                                                                 const CongestionThresholds& thresholds) {
  const Delivery period = pool.sum_delivery(period_);
  const bool has_long_queue = period.queue_delay > thresholds.queue_delay + kLongQueueExcess;
  if (period.datagram_count < kMinPeriodDatagramCount && period.duration < kMaxPeriodDuration && !has_long_queue)
    return std::nullopt;
  const double noise = kNoiseDeviationCount * std::sqrt(thresholds.loss / (period.datagram_count + 1));
  period_.reported_after = now;
  const double excess_loss = period.get_loss() - thresholds.loss - noise;
  const bool is_overflow = excess_loss > kOverflowLossExcess + 2 * thresholds.path_loss &&
                           period.datagram_count >= kMinOverflowDatagramCount;
  const double max_excess = thresholds.path_loss > kLossUnit ? kMaxLossyExcess : 1;
  loss_.add_period(now, is_overflow ? kOverflowPeriodCount : std::min(excess_loss / kLossUnit, max_excess));
  queue_.add_period(now,
                    std::min(to_seconds(period.queue_delay - thresholds.queue_delay) / to_seconds(kQueueUnit), 1.0));
  if (queue_.score >= thresholds.loss_period_count * 3 / 5) return SampleRange{queue_.start_time, period_.sent_after};
  if (loss_.score >= thresholds.loss_period_count) return SampleRange{loss_.start_time, period_.sent_after};
  return std::nullopt;
}

AckDelayState AckDelayDetector::update_state(Instant now, const PoolLoad& load) {
  const Duration rise = load.max_round_trip_rise;
  if (const Duration step = rise - round_trip_rise_; std::chrono::abs(step) >= kMinRisingStep) {
    round_trip_rise_ = rise;
    step_count_ = step > 0us ? step_count_ + 1 : 0;
    if (step_count_ >= kMinRisingStepCount && rise > kMinGrowingRise) growth_time_ = now;
  }
  if (now - growth_time_ < kGrowthHoldTime) return AckDelayState::kGrowing;
  if (load.overdue_relays.size() < 2) return AckDelayState::kNone;
  return rise > kMinLateRise ? AckDelayState::kLate : AckDelayState::kOverdue;
}

}  // namespace wovenline
