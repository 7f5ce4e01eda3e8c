#pragma once

#include "link/rate/access/queue_classifier.h"

namespace wovenline {

// A rate that the link carries nearly all of the time. It falls when media builds a queue, and each such episode slows
// its growth, so it tracks a low quantile of a varying capacity. On a steady link it soon exceeds the capacity.
class RateCeiling {
 public:
  void update_rate(const AccessMeasurement& measurement, const QueueClassifier& queue);
  DataRate get_rate() const { return rate_; }

 private:
  static constexpr double kMaxGrowth = 0.6;

  DataRate rate_ = kMaxAccessCapacity;
  // As a share of rate_ per second.
  double growth_ = kMaxGrowth;
  // At the start of the last episode.
  DataRate throughput_;
  Instant congestion_time_ = kDistantPast;
};

}  // namespace wovenline
