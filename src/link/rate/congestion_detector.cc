#include "link/rate/congestion_detector.h"

#include <cmath>

namespace wovenline {
namespace {

// A period lasts until it has this many datagrams, or this long, unless it has a long queue.
constexpr double kMinPeriodDatagramCount = 10;
constexpr Duration kMaxPeriodDuration = 100ms;
constexpr Duration kLongQueueExcess = 50ms;
// The loss threshold rises by this many standard deviations of a period's random loss.
constexpr double kNoiseDeviationCount = 0.5;
// An excess of this much over a threshold counts as one whole period.
constexpr double kLossUnit = 0.1;
constexpr Duration kQueueUnit = 6ms;
// A period that exceeds the loss threshold even without its longest outage counts as this many.
constexpr double kOverflowPeriodCount = 2.5;
constexpr double kMinOverflowDatagramCount = 30;
// One period without congestion cancels up to this many with it.
constexpr double kMaxScoreFall = 3;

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
  const double noise = kNoiseDeviationCount * std::sqrt(thresholds.path_loss / (period.datagram_count + 1));
  period_.reported_after = now;
  const double max_loss = thresholds.loss + noise;
  const bool is_overflow = period.dispersed_lost_bytes > (max_loss + kLossUnit) * period.sent_bytes &&
                           period.datagram_count >= kMinOverflowDatagramCount;
  loss_.add_period(now, is_overflow ? kOverflowPeriodCount : std::min((period.get_loss() - max_loss) / kLossUnit, 1.0));
  queue_.add_period(now,
                    std::min(to_seconds(period.queue_delay - thresholds.queue_delay) / to_seconds(kQueueUnit), 1.0));
  if (queue_.score >= thresholds.queue_period_count) return SampleRange{queue_.start_time, period_.sent_after};
  if (loss_.score >= thresholds.loss_period_count) return SampleRange{loss_.start_time, period_.sent_after};
  return std::nullopt;
}

}  // namespace wovenline
